// Draws a timeline as lanes and arrows, with time running down and a row per event.
// Only the rows in sight are drawn, so a long log costs no more than a short one.
// Users' text reaches the document through `textContent` alone.
/* global firstAtLeast, formatTime, outages */
/* exported Diagram, ROW */

const ROW = 24;
const TIME_WIDTH = 104;
const MARKS = new Map([
  ["boot", "▲"], ["crash", "■"], ["pause", "‖"], ["resume", "▶"], ["timer", "◷"], ["command", "◇"],
  ["event", "◆"], ["drop", "✕"], ["duplicate", "◎"], ["hold", "◫"], ["kept", "◩"], ["fail", "✖"],
]);

/**
 * @param {Element} parent
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function shape(parent, tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return parent.appendChild(element);
}

/**
 * @param {string} text
 * @param {number} length
 */
function clip(text, length) {
  const characters = [...text];
  return characters.length > length ? `${characters.slice(0, length - 1).join("")}…` : text;
}

/** The layout of one choice of rows and lanes. */
class Diagram {
  /**
   * @param {Timeline} timeline
   * @param {number[]} rows
   * @param {{own: number[], others: number}} lanes
   */
  constructor(timeline, rows, lanes) {
    this.timeline = timeline;
    this.rows = rows;
    this.lanes = lanes;
    this.rowOf = new Map(rows.map((index, row) => [index, row]));
    this.outages = outages(timeline).filter(({ node }) => lanes.own.includes(node));
    this.laneCount = lanes.own.length + (lanes.others > 0 ? 1 : 0);
    this.laneWidth = Math.min(120, Math.floor(380 / Math.max(this.laneCount, 1)));
    this.textLeft = TIME_WIDTH + this.laneCount * this.laneWidth + 16;
    this.whoWidth = Math.min(24, rows.reduce((most, row) => Math.max(most, timeline.events[row].who.length), 0));
    this.height = rows.length * ROW;
    /** Rows that end a datagram's flight, and the sends that have such an end anywhere in the timeline. */
    this.flights = rows.filter((index) => ["deliver", "drop"].includes(timeline.events[index].kind));
    this.landed = new Set(
      timeline.events.filter(({ kind }) => kind === "deliver" || kind === "drop").map(({ cause }) => cause),
    );
  }

  /** @param {number | null} node */
  x(node) {
    const lane = node === null ? -1 : this.lanes.own.indexOf(node);
    return TIME_WIDTH + ((lane < 0 ? this.laneCount - 1 : lane) + 0.5) * this.laneWidth;
  }

  /**
   * The middle of an event's row, or the edge between rows where it would be.
   * @param {number} index
   */
  y(index) {
    const row = firstAtLeast(this.rows.length, (at) => this.rows[at], index);
    return (row + (this.rowOf.has(index) ? 0.5 : 0)) * ROW;
  }

  /** @param {Element} svg */
  drawHeads(svg) {
    svg.replaceChildren();
    const room = Math.floor(this.laneWidth / 7.5);
    for (const node of this.lanes.own) {
      const name = this.timeline.nodes[node];
      const kind = this.timeline.concerned.includes(node) ? "head concerned" : "head";
      shape(shape(svg, "text", { x: this.x(node), y: 20, class: kind }, clip(name, room)), "title", {}, name);
    }
    if (this.lanes.others > 0) shape(svg, "text", { x: this.x(null), y: 20, class: "head" }, `+${this.lanes.others}`);
  }

  /**
   * @param {Element} svg
   * @param {{top: number, bottom: number}} sight In pixels from the first row.
   * @param {number[]} chain The selected event, then its causes.
   */
  draw(svg, { top, bottom }, chain) {
    svg.replaceChildren();
    const canvas = shape(svg, "g", { transform: `translate(0 ${-top})` });
    const inSight = this.rows.slice(Math.max(0, Math.floor(top / ROW)), Math.ceil(bottom / ROW));
    const causes = new Set(chain);
    this.drawBackdrop(canvas, top, Math.min(bottom, this.height));
    for (const index of this.flights) {
      const send = this.timeline.events[index].cause ?? index;
      if (this.y(index) >= top && this.y(send) <= bottom) this.drawFlight(canvas, index, causes.has(index));
    }
    for (const index of inSight) {
      this.drawRow(canvas, index, index === chain[0] ? "selected" : causes.has(index) ? "cause" : "");
    }
  }

  /**
   * @param {Element} canvas
   * @param {number} top
   * @param {number} bottom
   */
  drawBackdrop(canvas, top, bottom) {
    const { events, windows } = this.timeline;
    const edge = (/** @type {number} */ micros) =>
      firstAtLeast(this.rows.length, (row) => events[this.rows[row]].micros, micros) * ROW;
    for (const { start, end } of windows) {
      const [y, width] = [edge(start), this.laneCount * this.laneWidth];
      shape(canvas, "rect", { class: "window", x: TIME_WIDTH, y, width, height: edge(end) - y });
    }
    for (let lane = 0; lane < this.laneCount; lane++) {
      const x = TIME_WIDTH + (lane + 0.5) * this.laneWidth;
      shape(canvas, "path", { class: lane < this.lanes.own.length ? "lane" : "lane shared", d: `M${x} ${top}V${bottom}` });
    }
    for (const { node, kind, from, to } of this.outages) {
      const y = this.y(from);
      shape(canvas, "rect", { class: `outage ${kind}`, x: this.x(node) - 5, y, width: 10, height: this.y(to) - y });
    }
  }

  /**
   * An arrow from a send to its arrival, or part of the way to where it was dropped.
   * @param {Element} canvas
   * @param {number} index
   * @param {boolean} isCause
   */
  drawFlight(canvas, index, isCause) {
    const event = this.timeline.events[index];
    const send = event.cause ?? index;
    const decided = event.decision || this.timeline.events[send].decision;
    const [from, to] = [this.x(event.peer), this.markX(event)];
    if (from === to) return;
    shape(canvas, "path", {
      class: `flight ${event.kind} ${decided ? "decision" : ""} ${isCause ? "cause" : ""}`,
      d: `M${from} ${this.y(send)}L${to - Math.sign(to - from) * 4} ${this.y(index)}`,
    });
  }

  /** @param {LogEvent} event */
  markX({ kind, node, peer }) {
    return kind === "drop" ? (this.x(node) * 2 + this.x(peer)) / 3 : this.x(node);
  }

  /**
   * @param {Element} canvas
   * @param {number} index
   * @param {string} emphasis
   */
  drawRow(canvas, index, emphasis) {
    const event = this.timeline.events[index];
    const [x, y] = [this.markX(event), this.y(index)];
    const row = shape(canvas, "g", {
      class: `row ${event.kind} ${emphasis} ${event.decision ? "decision" : ""}`,
      "data-index": index,
    });
    shape(row, "rect", { class: "band", y: y - ROW / 2, width: "100%", height: ROW });
    shape(row, "text", { class: "time", x: TIME_WIDTH - 12, y }, formatTime(event.micros));
    if (event.node !== null) {
      const mark = MARKS.get(event.kind);
      if (mark) shape(row, "text", { class: "mark", x, y }, mark);
      else shape(row, "circle", { cx: x, cy: y, r: 3 });
    }
    if (event.kind === "send" && !this.landed.has(index)) {
      shape(row, "path", { class: "flight unfinished", d: `M${x} ${y}l${Math.sign(this.x(event.peer) - x) * 28} 8` });
    }
    if (event.decision) shape(row, "text", { class: "star", x: this.textLeft - 12, y }, "*");
    shape(row, "text", { class: "who", x: this.textLeft, y }, clip(event.who, 24));
    shape(row, "text", { class: "what", x: this.textLeft + this.whoWidth * 7.5 + 14, y }, clip(event.text, 200));
  }
}
