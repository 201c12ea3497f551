// The failure page's state and controls.
/* global Diagram, ROW, acrossBoots, byId, causesOf, describeEvent, describeGaps, effectsOf, fillLegend, fragmentOf, matches */
/* global describeLack, describeMissing, missingFrom, parsePlace, pickLanes, pickRows, withText */

/** @type {Timeline[]} */
const timelines = JSON.parse(byId("timelines").textContent ?? "");
const scroller = byId("scroller");
const pairSelects = [byId("pair-0"), byId("pair-1")].map((select) => /** @type {HTMLSelectElement} */ (select));
const searchBox = /** @type {HTMLInputElement} */ (byId("search"));

/** @type {Place} */
let place;
/** @type {Diagram} */
let diagram;
/**
 * The fragment of the reader's last place in each timeline, by its name. The history keeps them through a reload.
 * @type {Map<string, string>}
 */
const lastPlaces = new Map(history.state?.places);
/**
 * The events from which the reader has gone to a cause, the latest last, so that those steps can be retraced.
 * The history keeps them too.
 * @type {number[]}
 */
let trail = [];

/**
 * Lays the diagram out for a place. The selected event always gets a row, even outside the scope.
 * @param {Place} next
 */
function layOut(next) {
  const { timeline, scope, routine, selected } = next;
  if (timeline !== place?.timeline) {
    for (const select of pairSelects) select.replaceChildren(...timeline.nodes.map((name) => withText("option", name)));
    trail = [];
    byId("found").textContent = "";
  }
  place = next;
  const rows = [...new Set([...pickRows(timeline, scope, routine), selected])].filter((index) => index >= 0);
  rows.sort((a, b) => a - b);
  const favoured = scope.show === "pair" ? scope.pair : timeline.concerned;
  describeGaps(place);
  byId("message").textContent = timeline.message;
  byId("summary").textContent = `${timeline.summary}; ${rows.length.toLocaleString("en")} shown`;
  pairSelects.forEach((select, end) => (select.selectedIndex = favoured[end] ?? favoured[0] ?? 0));
  for (const button of document.querySelectorAll("button")) {
    const { schedule, show } = button.dataset;
    if (schedule || show) button.setAttribute("aria-pressed", String(schedule === timeline.name || show === scope.show));
  }
  byId("routine").setAttribute("aria-pressed", String(routine));
  diagram = new Diagram(timeline, rows, pickLanes(timeline, rows, favoured), scroller.clientWidth);
  diagram.drawHeads(byId("heads"));
  byId("extent").style.height = `${diagram.height}px`;
  scroller.scrollTop = diagram.y(selected) - scroller.clientHeight / 2;
  showSelection();
}

/** Goes to the place in the address. If the page lacks it, the address stays, so that it can be used on another page. */
function followAddress() {
  const [fragment, next] = [location.hash, parsePlace(timelines, location.hash)];
  const missing = missingFrom(next, fragment);
  /** @type {number[]} */
  const kept = history.state?.trail ?? [];
  layOut(next);
  // The file may have been written again since.
  trail = kept.every((index) => index < next.timeline.events.length) ? kept : [];
  showSelection();
  describeMissing(missing);
  if (missing.length > 0) history.replaceState(history.state, "", fragment);
}

/** Lays the diagram out for a new size of window, and keeps the first row in sight where it is. */
function resize() {
  const first = diagram.rows.find((index) => diagram.edges(index)[1] > scroller.scrollTop) ?? -1;
  diagram = new Diagram(place.timeline, diagram.rows, diagram.lanes, scroller.clientWidth);
  diagram.drawHeads(byId("heads"));
  byId("extent").style.height = `${diagram.height}px`;
  scroller.scrollTop = diagram.edges(first)[0];
  redraw();
}

/** Brings the selected event into sight, describes it, and records the place. */
function showSelection() {
  const [top, bottom] = diagram.edges(place.selected);
  scroller.scrollTop = Math.min(Math.max(scroller.scrollTop, bottom + ROW - scroller.clientHeight), top - ROW);
  lastPlaces.set(place.timeline.name, fragmentOf(place));
  history.replaceState({ places: [...lastPlaces], trail }, "", fragmentOf(place));
  describeMissing([]);
  describeEvent(place);
  redraw();
}

function redraw() {
  const sight = { top: scroller.scrollTop, bottom: scroller.scrollTop + scroller.clientHeight };
  byId("diagram").style.height = `${Math.min(scroller.clientHeight, diagram.height)}px`;
  diagram.draw(byId("diagram"), sight, place.selected, causesOf(place.timeline, place.selected));
}

/**
 * Moves to another place, from which the browser's Back returns to this one.
 * @param {Partial<Place>} change
 */
function go(change) {
  const next = { ...place, ...change };
  if (fragmentOf(next) !== fragmentOf(place)) history.pushState(null, "", fragmentOf(next));
  layOut(next);
}

/**
 * Selects an event, if there is one. Like scrolling, this adds nothing to the browser's history.
 * @param {number | undefined} index
 * @param {number[]} [trailToIt]
 */
function select(index, trailToIt = []) {
  if (index === undefined) return;
  [place, trail] = [{ ...place, selected: index }, trailToIt];
  if (diagram.rowOf.has(index)) showSelection();
  else layOut(place);
}

/** @param {number} rows */
function step(rows) {
  const row = (diagram.rowOf.get(place.selected) ?? 0) + rows;
  select(diagram.rows[Math.min(Math.max(row, 0), diagram.rows.length - 1)]);
}

/**
 * Steps back along the chain of causes from where the reader began. A fault often matters by what it prevents, so no
 * chain leads to it: in a small schedule, each decision behind that first event is a stop on the way. So is each
 * part of a message that an earlier boot sent, with the restart.
 */
function selectCause() {
  const { timeline, selected } = place;
  const { events } = timeline;
  const origin = trail[0] ?? selected;
  if (origin < 0) return;
  const causeOf = (/** @type {number} */ index) => events[index].cause ?? events[index].factors.at(-1) ?? -1;
  const behind = [...causesOf(timeline, origin)];
  const decisions = behind.filter((index) => timeline.isSmall && events[index].decision);
  const stops = [...decisions, ...behind.flatMap((index) => acrossBoots(timeline, index))];
  // A stop interrupts the chain, which goes on from the last event that was reached along it.
  const lastLink = [...trail, selected].findLast((index) => !stops.includes(index)) ?? origin;
  let link = causeOf(lastLink);
  while (link >= selected) link = causeOf(link);
  const next = Math.max(link, ...stops.filter((index) => index < selected));
  select(next < 0 ? undefined : next, [...trail, selected]);
}

/** Retraces the latest step to a cause, or else goes to the first effect. */
function selectEffect() {
  select(trail.at(-1) ?? effectsOf(place.timeline, place.selected)[0], trail.slice(0, -1));
}

function selectPreviousDecision() {
  select(diagram.rows.findLast((index) => index < place.selected && place.timeline.events[index].decision));
}

/**
 * Selects the next event that holds the search box's words, hidden or not. It goes round at either end.
 * @param {boolean} upwards
 */
function search(upwards) {
  const found = matches(place.timeline, searchBox.value);
  const next = upwards
    ? (found.findLast((index) => index < place.selected) ?? found.at(-1))
    : (found.find((index) => index > place.selected) ?? found[0]);
  byId("found").textContent = next === undefined ? "No match" : `${found.indexOf(next) + 1} of ${found.length}`;
  select(next);
}

/** @param {number[]} pair */
function follow(pair) {
  go({ scope: { show: "pair", pair } });
}

/** Follows the two nodes of the selected event, or else those of the nearest of its causes and effects that has two. */
function followSelectedPair() {
  const { timeline, selected } = place;
  const event = timeline.events[selected];
  if (!event) return;
  const sameTurn = event.cause === null ? [] : [...effectsOf(timeline, event.cause), event.cause];
  const near = [selected, ...effectsOf(timeline, selected), ...sameTurn].map((index) => timeline.events[index]);
  const peer = near.find(({ node, peer }) => node === event.node && peer !== null)?.peer;
  const nodes = event.node === null ? timeline.concerned : [event.node, peer ?? event.node];
  if (nodes.length > 0) follow([nodes[0], nodes[1] ?? nodes[0]]);
}

/** @param {Timeline} timeline */
function switchTo(timeline) {
  go(parsePlace(timelines, lastPlaces.get(timeline.name) ?? `schedule=${timeline.name}`));
}

function switchToNext() {
  if (timelines.length > 1) switchTo(timelines[(timelines.indexOf(place.timeline) + 1) % timelines.length]);
  else describeLack("This page holds only one schedule.");
}

function toggleRoutine() {
  go({ routine: !place.routine });
}

/** @param {Event} click */
async function copyLink(click) {
  click.preventDefault();
  try {
    await navigator.clipboard.writeText(location.href);
    byId("link-status").textContent = "Copied";
  } catch {
    // Browsers give no clipboard to a page that is served over plain HTTP.
    byId("link-status").textContent = "Copy the address bar";
  }
}

/** @type {Map<string, () => unknown>} */
const keys = new Map([
  ["ArrowDown", () => step(1)],
  ["ArrowUp", () => step(-1)],
  ["j", () => step(1)],
  ["k", () => step(-1)],
  ["PageDown", () => step(20)],
  ["PageUp", () => step(-20)],
  ["Home", () => step(-Infinity)],
  ["End", () => step(Infinity)],
  ["ArrowLeft", selectCause],
  ["ArrowRight", selectEffect],
  ["d", selectPreviousDecision],
  ["c", toggleRoutine],
  ["p", followSelectedPair],
  ["s", switchToNext],
  ["/", () => searchBox.select()],
  ["?", () => void byId("legend").togglePopover()],
]);

/**
 * The index of the event whose row or button was clicked, if any.
 * @param {Event} click
 */
function clickedEvent({ target }) {
  const element = /** @type {Element} */ (target).closest("[data-index]");
  return element ? Number(element.getAttribute("data-index")) : undefined;
}

document.addEventListener("keydown", (press) => {
  const action = keys.get(press.key);
  // A menu keeps the focus after a choice, and would take these keys for another.
  const leavesMenu = ["Escape", "ArrowLeft", "ArrowRight"].includes(press.key);
  if (leavesMenu && press.target instanceof HTMLSelectElement) press.target.blur();
  const isTyping = press.target === searchBox || document.activeElement instanceof HTMLSelectElement;
  if (byId("legend").matches(":popover-open") && press.key !== "?") return;
  if (!action || isTyping || press.ctrlKey || press.metaKey || press.altKey) return;
  press.preventDefault();
  action();
});
searchBox.addEventListener("keydown", ({ key, shiftKey }) => {
  if (key === "Enter") search(!shiftKey);
  if (key === "Escape") searchBox.blur();
});
searchBox.addEventListener("input", () => (byId("found").textContent = ""));
byId("controls").addEventListener("click", ({ target }) => {
  const { schedule, show } = /** @type {HTMLElement} */ (target).dataset;
  const timeline = timelines.find(({ name }) => name === schedule);
  if (timeline) switchTo(timeline);
  if (show === "all" || show === "concerned") go({ scope: { show } });
  if (show === "causes") go({ scope: { show, of: place.selected } });
  if (show === "pair") follow(pairSelects.map((end) => end.selectedIndex));
});
for (const end of pairSelects) end.addEventListener("change", () => follow(pairSelects.map((each) => each.selectedIndex)));
byId("routine").addEventListener("click", toggleRoutine);
byId("link").addEventListener("click", copyLink);
byId("diagram").addEventListener("click", (click) => select(clickedEvent(click)));
byId("event").addEventListener("click", (click) => {
  const selected = clickedEvent(click);
  if (selected === undefined) return;
  trail = selected < place.selected ? [...trail, place.selected] : [];
  go({ selected });
});
scroller.addEventListener("scroll", redraw);
window.addEventListener("resize", resize);
window.addEventListener("popstate", followAddress);
fillLegend();
followAddress();
