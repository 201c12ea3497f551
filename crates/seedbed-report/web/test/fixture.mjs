// One headless Chromium for a file of tests, and the sample pages that `../check` has written.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after } from "node:test";
import { pathToFileURL } from "node:url";
import { chromium } from "playwright-core";

export const samples = process.env.SAMPLES ?? assert.fail("run ../check, which sets SAMPLES");

const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
after(() => browser.close());

/**
 * Opens a sample page, offline. The test fails if the page logs an error or loads anything else.
 * @param {import("node:test").TestContext} test
 * @param {string} name
 * @param {string} [fragment]
 * @param {number} [width] The window's width.
 */
export async function open(test, name, fragment = "", width = 1280) {
  const permissions = ["clipboard-read", "clipboard-write"];
  const page = await browser.newPage({ offline: true, viewport: { width, height: 800 }, permissions });
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => problems.push(message.text()));
  page.on("request", (request) => request.isNavigationRequest() || problems.push(request.url()));
  test.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(pathToFileURL(`${samples}/${name}`) + fragment);
  return page;
}

/** @typedef {import("playwright-core").Page} Page */

export const selected = (/** @type {Page} */ page) => page.locator(".row.selected .what").textContent();
export const rows = (/** @type {Page} */ page) => page.locator(".row .what").allTextContents();
export const lanes = (/** @type {Page} */ page) =>
  page.locator(".head").evaluateAll((heads) => heads.map((head) => head.firstChild?.textContent));

/**
 * @param {Page} page
 * @param {string} name
 */
export function button(page, name) {
  return page.getByRole("button", { name, exact: true });
}

/**
 * Asserts that the fixture's hostile text is shown as text in each of `places`, and did nothing.
 * @param {Page} page
 * @param {string[]} places
 */
export async function assertHostileTextIsInert(page, places) {
  for (const place of places) {
    assert.match((await page.locator(place).allTextContents()).join(), /<\/script><img src=x/, place);
  }
  assert.equal(await page.locator("img").count(), 0);
  assert.notEqual(await page.title(), "hacked");
}
