// The page's data, and the choice of which events and lanes to show. Nothing here touches the document.
// The shapes are those that `src/view/timeline.rs` writes. The scripts of this folder share one scope.
/* exported acrossBoots, causesOf, effectsOf, firstAtLeast, formatTime, lastOfInterest, matches, outages, partitions, pickLanes, pickRows */

/**
 * @typedef {object} LogEvent
 * @property {number} position Its place in the whole event log, which links name.
 * @property {number} micros Virtual time.
 * @property {string} kind
 * @property {number | null} node Index of the node that it happens on.
 * @property {number} boot Which boot of that node, from 1.
 * @property {number | null} peer Index of the node at a datagram's other end, or that a timer waited for.
 * @property {[number[], number[]] | null} sides The indexes of the nodes on each side of a partition.
 * @property {boolean} isOneWay Whether it is a partition that stops only what its first side sends.
 * @property {string} who
 * @property {string} text
 * @property {string | null} note Why the reader should look at it, on one line or several.
 * @property {number | null} cause Index of the event that caused it; for an arrival or a drop, the send.
 * @property {number[]} factors Indexes of its other causes: the faults that mattered, and what a failure is about.
 * @property {boolean} decision Whether the schedule chose it.
 * @property {boolean} routine Whether it is a node's routine output, or traffic for a node that was left out.
 * @property {[string, string][]} details
 */

/**
 * @typedef {object} Timeline
 * @property {string} name
 * @property {boolean} isSmall Whether its schedule has so few decisions that the failure needs each.
 * @property {string} summary
 * @property {string} message The failure's message, which differs from one schedule to the other.
 * @property {string[]} leftOut Sentences that say what the page lacks of the log. There are none if it holds it all.
 * @property {string[]} nodes
 * @property {(string | null)[]} nodeOptions For each node that takes part, the option of `seedbed view` that selects it, quoted for a shell.
 * @property {string[]} timeOptions The options that chose the page's stretch of time.
 * @property {[number, number] | null} chosenPair The one or two nodes that the page was made for, if the reader chose them.
 * @property {number[]} concerned Indexes of the nodes that the failure names.
 * @property {number[]} selectedNodes Indexes of the nodes whose events the page holds. Empty means all.
 * @property {LogEvent[]} events
 * @property {number | null} focus Index of the failure, or of a divergence's first difference, if the page holds it.
 * @property {number | null} subject Index of the earlier event that the failure is about, if the page holds it.
 * @property {{start: number, end: number}[]} windows The failed check's windows, in virtual microseconds.
 */

/**
 * @typedef {{show: "all" | "concerned"} | {show: "causes", of: number} | {show: "pair", pair: number[]}} Scope
 * @typedef {{node: number, kind: string, from: number, to: number}} Outage
 * @typedef {{sides: [number[], number[]], from: number, to: number}} Partition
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
 * The index of the event that a timeline opens on, or -1 if it has none.
 * @param {Timeline} timeline
 */
function lastOfInterest({ focus, events }) {
  return focus ?? events.length - 1;
}

/**
 * An event, its causes, their causes, and so on.
 * @param {Timeline} timeline
 * @param {number} index
 */
function causesOf({ events }, index) {
  const found = new Set(index < 0 ? [] : [index]);
  // The loop also visits what is added to the set on the way.
  for (const at of found) {
    const { cause, factors } = events[at];
    if (cause !== null) found.add(cause);
    for (const factor of factors) found.add(factor);
  }
  return found;
}

/**
 * For the last part of a message, the deliveries of the parts that an earlier boot sent, and their sender's restarts since.
 * @param {Timeline} timeline
 * @param {number} last
 */
function acrossBoots({ events }, last) {
  const { kind, peer, cause, factors } = events[last];
  const parts = factors.filter((part) => kind === "deliver" && events[part].kind === "deliver");
  return parts.flatMap((part) => {
    const isBetween = (/** @type {number} */ at) => at > (events[part].cause ?? -1) && at < (cause ?? -1);
    const restarts = [...events.keys()].filter((at) => isBetween(at) && events[at].node === peer && ["crash", "boot"].includes(events[at].kind));
    return restarts.length > 0 ? [part, ...restarts] : [];
  });
}

/**
 * The indexes of the events that an event led to directly.
 * @param {Timeline} timeline
 * @param {number} index
 */
function effectsOf({ events }, index) {
  return events.flatMap(({ cause, factors }, at) => (cause === index || factors.includes(index) ? [at] : []));
}

/**
 * The indexes of the events whose rows hold every word of `query`, in any case.
 * @param {Timeline} timeline
 * @param {string} query
 */
function matches({ events }, query) {
  const words = query.toLowerCase().match(/\S+/g) ?? [];
  return events.flatMap(({ micros, who, text }, index) => {
    const row = `${formatTime(micros)} ${who} ${text}`.toLowerCase();
    return words.length > 0 && words.every((word) => row.includes(word)) ? [index] : [];
  });
}

/**
 * Whether an event involves only `nodes`. One node alone has no conversation, so it keeps all of its traffic.
 * What a node emits while it deals with an outsider is left out too, and so is a partition that does not separate them.
 * @param {Timeline} timeline
 * @param {number} index
 * @param {number[]} nodes
 * @returns {boolean}
 */
function isAmong(timeline, index, nodes) {
  const { kind, node, peer, cause, sides } = timeline.events[index];
  if ((kind === "event" || kind === "heal") && cause !== null) return isAmong(timeline, cause, nodes);
  // The page lacks this partition's start, so it may have separated anyone.
  if (kind === "heal") return false;
  if (sides) return sides.filter((side) => nodes.some((each) => side.includes(each))).length >= Math.min(nodes.length, 2);
  if (node === null) return true;
  const areNamed = [node, peer ?? node].map((end) => nodes.includes(end));
  return nodes.length === 1 ? areNamed.includes(true) : !areNamed.includes(false);
}

/**
 * The indexes of the events that a scope shows. A cause of what the scope is about is shown even if it is routine.
 * @param {Timeline} timeline
 * @param {Scope} scope
 * @param {boolean} withRoutine
 */
function pickRows(timeline, scope, withRoutine) {
  // A partition that spares the failure's nodes is routine, and so is traffic for a node that was left out. A pair needs both.
  const isWanted = (/** @type {LogEvent} */ { kind, routine }) =>
    withRoutine || !routine || (scope.show === "pair" && kind !== "event" && kind !== "publish");
  const wanted = timeline.events.flatMap((event, index) => (isWanted(event) ? [index] : []));
  const among = (/** @type {number[]} */ nodes) => wanted.filter((index) => isAmong(timeline, index, nodes));
  switch (scope.show) {
    case "all":
      return wanted;
    case "causes":
      return [...causesOf(timeline, scope.of)];
    case "pair": {
      // A node may have emitted the failure's subject while it dealt with an outsider.
      const { subject, events } = timeline;
      const isTheirs = subject !== null && scope.pair.some((node) => node === events[subject].node);
      return [...among([...new Set(scope.pair)]), ...(isTheirs ? [subject] : [])];
    }
    case "concerned":
      return [...causesOf(timeline, timeline.focus ?? -1), ...among(timeline.concerned)];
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
 * The stretches of event indexes over which a node is down, paused or misbehaving. One may have begun before the first event.
 * @param {Timeline} timeline
 * @returns {Outage[]}
 */
function outages({ events }) {
  /** @type {Map<number, Outage>} */
  const open = new Map();
  /** @type {Outage[]} */
  const all = [];
  /** @type {Map<number, Outage>} */
  const misdeeds = new Map();
  events.forEach(({ kind, node }, index) => {
    if (node === null || !["misbehave", "behave"].includes(kind)) return;
    const ended = misdeeds.get(node);
    if (ended) ended.to = index;
    misdeeds.delete(node);
    if (kind === "misbehave") {
      const misdeed = { node, kind, from: index, to: events.length };
      misdeeds.set(node, misdeed);
      all.push(misdeed);
    }
  });
  events.forEach(({ kind, node, boot }, index) => {
    if (node === null || !["crash", "pause", "boot", "resume"].includes(kind)) return;
    const ended = open.get(node);
    if (ended) ended.to = index;
    else if (kind === "resume") all.push({ node, kind: "pause", from: -1, to: index });
    else if (kind === "boot" && boot > 1) all.push({ node, kind: "crash", from: -1, to: index });
    open.delete(node);
    if (kind === "crash" || kind === "pause") {
      const outage = { node, kind, from: index, to: events.length };
      open.set(node, outage);
      all.push(outage);
    }
  });
  return all;
}

/**
 * The stretches of event indexes over which partitions last.
 * @param {Timeline} timeline
 * @returns {Partition[]}
 */
function partitions({ events }) {
  const healed = new Map(events.flatMap(({ kind, cause }, index) => (kind === "heal" ? [[cause, index]] : [])));
  return events.flatMap(({ sides }, from) => (sides ? [{ sides, from, to: healed.get(from) ?? events.length }] : []));
}
