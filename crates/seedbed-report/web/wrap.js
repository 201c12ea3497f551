// Measures text and breaks it into lines, which SVG does not do by itself.
/* exported textWidth, wrap */

const ruler = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));
ruler.font = getComputedStyle(document.documentElement).getPropertyValue("--mono");

/**
 * The width of some text in the diagram's font, in pixels.
 * @param {string} text
 */
function textWidth(text) {
  return ruler.measureText(text).width;
}

/**
 * Breaks text into lines that fit `width`. A line ends after a space, or inside a word that is too long for any line.
 * @param {string} text
 * @param {number} width
 */
function wrap(text, width) {
  if (textWidth(text) <= width) return [text];
  const lines = [""];
  for (const piece of text.split(/(?<= )/).flatMap((word) => (textWidth(word) > width ? [...word] : [word]))) {
    if (textWidth(lines.at(-1) + piece.trimEnd()) > width) lines.push("");
    lines[lines.length - 1] += piece;
  }
  return lines;
}
