// The page's data, and the choice of which events and lanes to show. Nothing here touches the document.
// The shapes are those that `src/view/timeline.rs` writes. The scripts of this folder share one scope.
/* exported ancestry, firstAtLeast, formatTime, outages, pickLanes, pickRows */

/**
 * @typedef {object} LogEvent
 * @property {number} position Its place in the whole event log, which links name.
 * @property {number} micros Virtual time.
 * @property {string} kind
 * @property {number | null} node Index of the node that it happens on.
 * @property {number | null} peer Index of the node at a datagram's other end, or that a timer waited for.
 * @property {string} who
 * @property {string} text
 * @property {number | null} cause Index of the event that caused it; for an arrival or a drop, the send.
 * @property {boolean} decision Whether the schedule chose it.
 * @property {boolean} routine Whether it is a node's routine output, or traffic for a node that was left out.
 * @property {[string, string][]} details
 */

/**
 * @typedef {object} Timeline
 * @property {string} name
 * @property {string} summary
 * @property {string} message
 * @property {string[]} nodes
 * @property {number[]} concerned Indexes of the nodes that the failure names.
 * @property {LogEvent[]} events
 * @property {{start: number, end: number}[]} windows The failed check's windows, in virtual microseconds.
 */

/**
 * @typedef {{show: "all" | "concerned"} | {show: "causes", of: number} | {show: "pair", pair: number[]}} Scope
 * @typedef {{node: number, kind: string, from: number, to: number}} Outage
 */

/** More lanes than this cannot be told apart, so the quieter nodes share one. */
const LANES_MAX = 8;

/** @param {number} micros */
function formatTime(micros) {
  return `${(micros / 1e6).toFixed(6)}s`;
}

/**
 * The first index below `length` whose key is at least `wanted`; keys must not fall.
 * @param {number} length
 * @param {(index: number) => number} key
 * @param {number} wanted
 */
function firstAtLeast(length, key, wanted) {
  let [low, high] = [0, length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (key(middle) < wanted) low = middle + 1;
    else high = middle;
  }
  return low;
}

/**
 * An event, its cause, that one's cause, and so on.
 * @param {Timeline} timeline
 * @param {number} index
 */
function ancestry(timeline, index) {
  const chain = [];
  for (let at = /** @type {number | null} */ (index); at !== null; at = timeline.events[at].cause) {
    chain.push(at);
  }
  return chain;
}

/**
 * Whether an event involves only `nodes`. One node alone has no conversation, so it keeps all of its traffic.
 * What a node emits while it deals with an outsider is left out too.
 * @param {Timeline} timeline
 * @param {number} index
 * @param {number[]} nodes
 * @returns {boolean}
 */
function isAmong(timeline, index, nodes) {
  const { kind, node, peer, cause } = timeline.events[index];
  if (node === null) return true;
  if (kind === "event" && cause !== null) return isAmong(timeline, cause, nodes);
  return nodes.includes(node) && (peer === null || nodes.length === 1 || nodes.includes(peer));
}

/**
 * The indexes of the events that a scope shows, in order.
 * @param {Timeline} timeline
 * @param {Scope} scope
 */
function pickRows(timeline, scope) {
  const all = timeline.events.map((_, index) => index);
  switch (scope.show) {
    case "all":
      return all;
    case "causes":
      return ancestry(timeline, scope.of).reverse();
    case "pair":
      return all.filter((index) => isAmong(timeline, index, [...new Set(scope.pair)]));
    case "concerned": {
      const causes = new Set(ancestry(timeline, all.length - 1));
      return all.filter((index) => causes.has(index) || isAmong(timeline, index, timeline.concerned));
    }
  }
}

/**
 * The nodes that get a lane of their own, and how many others share the last one.
 * @param {Timeline} timeline
 * @param {number[]} rows
 * @param {number[]} favoured Nodes that come before busier ones.
 */
function pickLanes(timeline, rows, favoured) {
  /** @type {Map<number, number>} */
  const activity = new Map(favoured.map((node) => [node, 0]));
  for (const row of rows) {
    for (const node of [timeline.events[row].node, timeline.events[row].peer]) {
      if (node !== null) activity.set(node, (activity.get(node) ?? 0) + 1);
    }
  }
  const weight = (/** @type {number} */ node) => (favoured.includes(node) ? rows.length * 2 : 0) + (activity.get(node) ?? 0);
  const ranked = [...activity.keys()].sort((a, b) => weight(b) - weight(a) || a - b);
  const own = ranked.length > LANES_MAX ? ranked.slice(0, LANES_MAX - 1) : ranked;
  return { own: own.sort((a, b) => a - b), others: ranked.length - own.length };
}

/**
 * The stretches of event indexes over which a node is down or paused.
 * @param {Timeline} timeline
 * @returns {Outage[]}
 */
function outages({ events }) {
  /** @type {Map<number, Outage>} */
  const open = new Map();
  /** @type {Outage[]} */
  const all = [];
  events.forEach(({ kind, node }, index) => {
    if (node === null || !["crash", "pause", "boot", "resume"].includes(kind)) return;
    const ended = open.get(node);
    if (ended) ended.to = index;
    open.delete(node);
    if (kind === "crash" || kind === "pause") {
      const outage = { node, kind, from: index, to: events.length };
      open.set(node, outage);
      all.push(outage);
    }
  });
  return all;
}
