// The reader's place on the page, and how it is written in the address's fragment, so that every view is a link.
/* global lastOfInterest */
/* exported fragmentOf, missingFrom, parsePlace */

/**
 * @typedef {object} Place
 * @property {Timeline} timeline
 * @property {Scope} scope
 * @property {boolean} routine Whether routine events are shown.
 * @property {number} selected Index of the selected event, or -1 if the timeline has none.
 */

/** Up to this many nodes, the page opens on every event. */
const FEW_NODES = 5;

/**
 * Whether the nodes that the page was made for have anything to do with each other in this timeline.
 * @param {Timeline} timeline
 */
function hasChosenTraffic({ chosenPair, events }) {
  return chosenPair !== null && events.some(({ node, peer }) => chosenPair.every((end) => end === node || end === peer));
}

/**
 * The place that a fragment names. Whatever it leaves out or gets wrong takes its default.
 * @param {Timeline[]} timelines
 * @param {string} fragment
 * @returns {Place}
 */
function parsePlace(timelines, fragment) {
  const query = new URLSearchParams(fragment.replace(/^#/, ""));
  const timeline =
    timelines.find(({ name }) => name === query.get("schedule")) ??
    timelines.find(hasChosenTraffic) ??
    timelines.find(({ events }) => events.length > 0) ??
    timelines[0];
  // Another schedule's positions would name unrelated events.
  if (timeline.name !== (query.get("schedule") ?? timeline.name)) for (const key of ["event", "of"]) query.delete(key);
  const eventNamed = (/** @type {string} */ key) => {
    const index = timeline.events.findIndex(({ position }) => String(position) === query.get(key));
    return index < 0 ? lastOfInterest(timeline) : index;
  };
  const show = query.get("show");
  const pair = query.getAll("node").map((name) => timeline.nodes.indexOf(name));
  const active = new Set(timeline.events.flatMap(({ node, routine }) => (routine || node === null ? [] : [node])));
  const narrow = active.size > FEW_NODES && timeline.concerned.length > 0;
  /** @type {Scope} */
  let scope = { show: narrow ? "concerned" : "all" };
  if (timeline.chosenPair) scope = { show: "pair", pair: timeline.chosenPair };
  if (show === "all" || show === "concerned") scope = { show };
  if (show === "causes") scope = { show, of: eventNamed("of") };
  if (show === "pair" && pair.length === 2 && !pair.includes(-1)) scope = { show, pair };
  return { timeline, scope, routine: query.has("routine"), selected: eventNamed("event") };
}

/**
 * What a fragment names that the page does not hold, in words. `place` is what `parsePlace` made of it.
 * @param {Place} place
 * @param {string} fragment
 */
function missingFrom({ timeline }, fragment) {
  const query = new URLSearchParams(fragment.replace(/^#/, ""));
  const schedule = query.get("schedule") ?? timeline.name;
  // Another schedule's positions and nodes mean nothing in this one.
  if (schedule !== timeline.name) return [`the ${schedule} schedule`];
  const positions = new Set([...query.getAll("event"), ...query.getAll("of")]);
  for (const { position } of timeline.events) positions.delete(String(position));
  const nodes = query.getAll("node").filter((name) => !timeline.nodes.includes(name));
  return [...[...positions].map((position) => `event ${position}`), ...nodes.map((name) => `node ${name}`)];
}

/** @param {Place} place */
function fragmentOf({ timeline, scope, routine, selected }) {
  const query = new URLSearchParams({ schedule: timeline.name, show: scope.show });
  if (scope.show === "causes" && scope.of >= 0) query.set("of", String(timeline.events[scope.of].position));
  if (scope.show === "pair") for (const node of scope.pair) query.append("node", timeline.nodes[node]);
  if (routine) query.set("routine", "on");
  if (selected >= 0) query.set("event", String(timeline.events[selected].position));
  return `#${query}`;
}
