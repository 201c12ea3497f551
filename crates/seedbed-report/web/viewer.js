// The failure page's state and controls. The state lives in the address's fragment, so every view is a link.
/* global Diagram, ROW, ancestry, formatTime, pickLanes, pickRows */

/** @typedef {{timeline: Timeline, scope: Scope, routine: boolean, selected: number}} State */

/** Up to this many nodes, the page opens on every event. */
const FEW_NODES = 5;
/** How many of an event's causes, or effects, the side panel lists. */
const LISTED_MAX = 40;

/** @param {string} id */
function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tag
 * @param {string} text
 */
function withText(tag, text) {
  return Object.assign(document.createElement(tag), { textContent: text });
}

/** @type {Timeline[]} */
const timelines = JSON.parse(byId("timelines").textContent ?? "");
const scroller = byId("scroller");
const pairSelects = [byId("pair-0"), byId("pair-1")].map((select) => /** @type {HTMLSelectElement} */ (select));

/** @type {State} */
let state;
/** @type {Diagram} */
let diagram;

/**
 * The state that a fragment names. Whatever it leaves out or gets wrong takes its default.
 * @param {string} fragment
 * @returns {State}
 */
function parseState(fragment) {
  const query = new URLSearchParams(fragment.replace(/^#/, ""));
  const timeline = timelines.find(({ name }) => name === query.get("schedule")) ?? timelines[0];
  const eventNamed = (/** @type {string} */ key) => {
    const index = timeline.events.findIndex(({ position }) => String(position) === query.get(key));
    return index < 0 ? timeline.events.length - 1 : index;
  };
  const show = query.get("show");
  const pair = query.getAll("node").map((name) => timeline.nodes.indexOf(name));
  const active = new Set(timeline.events.flatMap(({ node, routine }) => (routine || node === null ? [] : [node])));
  const narrow = active.size > FEW_NODES && timeline.concerned.length > 0;
  /** @type {Scope} */
  let scope = { show: narrow ? "concerned" : "all" };
  if (show === "all" || show === "concerned") scope = { show };
  if (show === "causes") scope = { show, of: eventNamed("of") };
  if (show === "pair" && pair.length === 2 && !pair.includes(-1)) scope = { show, pair };
  return { timeline, scope, routine: query.has("routine"), selected: eventNamed("event") };
}

/** @param {State} state */
function fragmentOf({ timeline, scope, routine, selected }) {
  const query = new URLSearchParams({ schedule: timeline.name, show: scope.show });
  if (scope.show === "causes") query.set("of", String(timeline.events[scope.of].position));
  if (scope.show === "pair") for (const node of scope.pair) query.append("node", timeline.nodes[node]);
  if (routine) query.set("routine", "on");
  query.set("event", String(timeline.events[selected].position));
  return `#${query}`;
}

/**
 * Lays the diagram out for a state. The selected event always gets a row, even outside the scope.
 * @param {State} next
 */
function layOut(next) {
  const { timeline, scope, routine, selected } = next;
  if (timeline !== state?.timeline) {
    for (const select of pairSelects) select.replaceChildren(...timeline.nodes.map((name) => withText("option", name)));
  }
  state = next;
  const wanted = pickRows(timeline, scope).filter((index) => routine || !timeline.events[index].routine);
  const rows = [...new Set([...wanted, selected])].sort((a, b) => a - b);
  const favoured = scope.show === "pair" ? scope.pair : timeline.concerned;
  diagram = new Diagram(timeline, rows, pickLanes(timeline, rows, favoured));
  diagram.drawHeads(byId("heads"));
  byId("extent").style.height = `${diagram.height}px`;
  byId("message").textContent = timeline.message;
  byId("summary").textContent = `${timeline.summary}; ${rows.length.toLocaleString("en")} shown`;
  pairSelects.forEach((select, end) => (select.selectedIndex = favoured[end] ?? favoured[0] ?? 0));
  for (const button of document.querySelectorAll("button")) {
    const { schedule, show } = button.dataset;
    if (schedule || show) button.setAttribute("aria-pressed", String(schedule === timeline.name || show === scope.show));
  }
  byId("routine").setAttribute("aria-pressed", String(routine));
  scroller.scrollTop = diagram.y(selected) - scroller.clientHeight / 2;
  select(selected);
}

/**
 * Selects an event and brings it into sight.
 * @param {number} index
 */
function select(index) {
  if (!diagram.rowOf.has(index)) return layOut({ ...state, selected: index });
  state.selected = index;
  const y = diagram.y(index);
  scroller.scrollTop = Math.min(Math.max(scroller.scrollTop, y + 2 * ROW - scroller.clientHeight), y - 2 * ROW);
  history.replaceState(null, "", fragmentOf(state));
  describe();
  redraw();
}

function redraw() {
  const sight = { top: scroller.scrollTop, bottom: scroller.scrollTop + scroller.clientHeight };
  byId("diagram").style.height = `${Math.min(scroller.clientHeight, diagram.height)}px`;
  diagram.draw(byId("diagram"), sight, ancestry(state.timeline, state.selected));
}

/** Fills the side panel with the selected event's labels, causes and effects. */
function describe() {
  const { timeline, selected } = state;
  const event = timeline.events[selected];
  byId("event-text").textContent = event.text;
  const facts = [["where", event.who], ["time", formatTime(event.micros)], ...event.details].filter(([, value]) => value);
  byId("facts").replaceChildren(...facts.flatMap(([name, value]) => [withText("dt", name), withText("dd", value)]));
  byId("link").setAttribute("href", fragmentOf(state));
  list("causes", ancestry(timeline, selected).slice(1));
  list("effects", timeline.events.flatMap(({ cause }, index) => (cause === selected ? [index] : [])));
}

/**
 * Fills one of the side panel's lists with buttons that select these events.
 * @param {string} id
 * @param {number[]} indexes
 */
function list(id, indexes) {
  const buttons = indexes.slice(0, LISTED_MAX).map((index) => {
    const { micros, who, text } = state.timeline.events[index];
    const button = document.createElement("button");
    button.append(withText("small", `${formatTime(micros)}  ${who}`), withText("span", text));
    button.addEventListener("click", () => select(index));
    return button;
  });
  byId(id).replaceChildren(...buttons);
}

/** @param {number} rows */
function step(rows) {
  const row = (diagram.rowOf.get(state.selected) ?? 0) + rows;
  select(diagram.rows[Math.min(Math.max(row, 0), diagram.rows.length - 1)]);
}

/** @param {number[]} pair */
function follow(pair) {
  layOut({ ...state, scope: { show: "pair", pair } });
}

/** @param {string} schedule */
function switchTo(schedule) {
  layOut(parseState(`schedule=${schedule}`));
}

function toggleRoutine() {
  layOut({ ...state, routine: !state.routine });
}

/** @param {number | null} index */
function selectIfAny(index) {
  if (index !== null && index >= 0) select(index);
}

/** @type {[string, (selected: LogEvent) => unknown][]} */
const keys = [
  ["ArrowDown", () => step(1)],
  ["ArrowUp", () => step(-1)],
  ["j", () => step(1)],
  ["k", () => step(-1)],
  ["PageDown", () => step(20)],
  ["PageUp", () => step(-20)],
  ["Home", () => step(-Infinity)],
  ["End", () => step(Infinity)],
  ["ArrowLeft", ({ cause }) => selectIfAny(cause)],
  ["ArrowRight", () => selectIfAny(state.timeline.events.findIndex(({ cause }) => cause === state.selected))],
  ["d", () => selectIfAny(diagram.rows.findLast((at) => at < state.selected && state.timeline.events[at].decision) ?? null)],
  ["c", toggleRoutine],
  ["p", ({ node, peer }) => node !== null && follow([node, peer ?? node])],
  ["s", () => switchTo(timelines[(timelines.indexOf(state.timeline) + 1) % timelines.length].name)],
];

document.addEventListener("keydown", (press) => {
  const action = keys.find(([key]) => key === press.key)?.[1];
  if (!action || press.ctrlKey || press.metaKey || press.altKey || press.target instanceof HTMLSelectElement) return;
  press.preventDefault();
  action(state.timeline.events[state.selected]);
});
byId("controls").addEventListener("click", ({ target }) => {
  const { schedule, show } = /** @type {HTMLElement} */ (target).dataset;
  if (schedule) switchTo(schedule);
  if (show === "all" || show === "concerned") layOut({ ...state, scope: { show } });
  if (show === "causes") layOut({ ...state, scope: { show, of: state.selected } });
  if (show === "pair") follow(pairSelects.map((end) => end.selectedIndex));
});
byId("controls").addEventListener("change", () => follow(pairSelects.map((end) => end.selectedIndex)));
byId("routine").addEventListener("click", toggleRoutine);
byId("diagram").addEventListener("click", ({ target }) => {
  const row = /** @type {Element} */ (target).closest("[data-index]");
  if (row) select(Number(row.getAttribute("data-index")));
});
scroller.addEventListener("scroll", redraw);
window.addEventListener("resize", redraw);
window.addEventListener("hashchange", () => layOut(parseState(location.hash)));
layOut(parseState(location.hash));
