import assert from "node:assert/strict";
import { test } from "node:test";
import { assertHostileTextIsInert, lanes, open, rows, selected } from "./fixture.mjs";

test("it opens on the shrunk schedule, at the failing event", async (t) => {
  const page = await open(t, "plain/failure.html");
  assert.equal(await selected(page), "check failed: reply-whole");
  assert.deepEqual(await lanes(page), ["ada", "bob"]);
  assert.equal(await page.getByRole("button", { name: "Shrunk" }).getAttribute("aria-pressed"), "true");
});

test("arrows, faults and the check's window are drawn", async (t) => {
  const page = await open(t, "plain/failure.html");
  const expected = {
    ".flight.deliver": 4, ".flight.drop": 1, ".flight.unfinished": 1, ".row.duplicate": 1,
    ".outage.crash": 1, ".outage.pause": 1, ".star": 2, ".window": 1,
  };
  for (const [drawn, count] of Object.entries(expected)) assert.equal(await page.locator(`#diagram ${drawn}`).count(), count, drawn);
  const [window, opening] = [await page.locator("#diagram .window").boundingBox(), await page.locator(".row.open .band").boundingBox()];
  assert.equal(window?.y, opening?.y);
});

test("keys step through events and back along causes", async (t) => {
  const page = await open(t, "plain/failure.html");
  for (const [key, text] of [
    ["ArrowUp", "emitted Finished reply-whole"],
    ["ArrowDown", "check failed: reply-whole"],
    ["ArrowLeft", "copy of Nodes req=7 part 1/3 delivered"],
    ["ArrowLeft", "Nodes req=7 part 3/3 will take 500ms"],
    ["ArrowLeft", "Nodes req=7 part 1/3 duplicated"],
    ["ArrowRight", "Nodes req=7 part 3/3 will take 500ms"],
    ["ArrowRight", "copy of Nodes req=7 part 1/3 delivered"],
    ["d", "Nodes req=7 part 3/3 will take 500ms"],
    ["Home", "booted at 127.1.0.1:9000"],
  ]) {
    await page.keyboard.press(key);
    assert.equal(await selected(page), text, key);
  }
});

test("an event shows its labels and causes, and has a link", async (t) => {
  const page = await open(t, "plain/failure.html");
  await page.locator(".row", { hasText: "part 2/3 delivered" }).click();
  assert.match(await page.locator("#facts").innerText(), /label\sNodes req=7 part 2\/3[^]*took\s11ms/);
  assert.deepEqual(await page.locator("#causes span").allTextContents(), [
    "Nodes req=7 part 2/3 sent", "FindNodes req=7 delivered", "FindNodes req=7 sent", "asked: FindNodes",
  ]);

  await page.getByRole("button", { name: "Causes", exact: true }).click();
  const linked = await open(t, "plain/failure.html", (await page.locator("#link").getAttribute("href")) ?? "");
  assert.equal(await selected(linked), "Nodes req=7 part 2/3 delivered");
  assert.equal((await rows(linked)).length, 5);
});

test("500 nodes open on the two that matter", async (t) => {
  const page = await open(t, "plain/failure.html");
  await page.getByRole("button", { name: "Original" }).click();
  assert.equal(await selected(page), "check failed: reply-whole");
  assert.deepEqual(await lanes(page), ["ada", "bob"]);

  await page.getByRole("button", { name: "All" }).click();
  assert.equal((await lanes(page)).length, 8);
  assert.ok((await rows(page)).length < 40, "only the rows in sight are drawn");
  await page.mouse.move(400, 400);
  await page.mouse.wheel(0, -5000);
  await page.locator(".row.selected").waitFor({ state: "detached" });
  assert.ok((await rows(page)).length > 20, "scrolling draws other rows");
});

test("routine events appear only when asked for", async (t) => {
  const page = await open(t, "plain/failure.html", "#schedule=original");
  assert.ok(!(await rows(page)).includes("emitted Stored"));
  await page.keyboard.press("c");
  assert.ok((await rows(page)).includes("emitted Stored"));
});

test("it follows one pair", async (t) => {
  const page = await open(t, "plain/failure.html", "#schedule=original");
  await page.locator("#pair-1").selectOption("n490");
  assert.deepEqual(await lanes(page), ["ada", "n490"]);
  assert.ok((await rows(page)).includes("Ping delivered"));
});

test("a link that names nothing opens on the failure", async (t) => {
  const page = await open(t, "plain/failure.html", "#schedule=nope&event=-3&show=pair&node=%zz");
  assert.equal(await selected(page), "check failed: reply-whole");
});

test("a divergence opens on the differing event, and switches sides", async (t) => {
  const page = await open(t, "plain/run-3.html");
  assert.match(await page.locator("#facts").innerText(), /01aa03/);
  await page.keyboard.press("s");
  assert.match(await page.locator("#facts").innerText(), /01bb03/);
});

test("hostile names and events stay text", async (t) => {
  const page = await open(t, "hostile/failure.html");
  await assertHostileTextIsInert(page, ["h1", "#message", ".head", ".what", "#event-text", "#causes", "option", ".command"]);

  await page.getByRole("button", { name: "Pair" }).click();
  await page.reload();
  assert.equal(await page.getByRole("button", { name: "Pair" }).getAttribute("aria-pressed"), "true");
});
