// A page says nothing that is false: not by a word, by where it draws a mark, or by what it shows in place of another thing.
import assert from "node:assert/strict";
import { test } from "node:test";
import { button, lanes, open, rows, selected } from "./fixture.mjs";

test("the failure's mark is on the lane of the node that it names", async (t) => {
  const page = await open(t, "plain/follower.html", "#show=all");
  assert.deepEqual(await lanes(page), ["ada", "bob", "n2"]);
  assert.equal(await page.locator(".row.fail .mark").getAttribute("x"), await page.locator(".head").first().getAttribute("x"));
});

test("a known follower's page says that it is known, may be damage, was not shrunk and lacks the original", async (t) => {
  const page = await open(t, "plain/follower.html");
  assert.match(await page.locator("header").innerText(), /KNOWN[^]*may be only their damage[^]*lacks the run's original schedule/);
  assert.deepEqual(await page.locator("[data-schedule]").allTextContents(), ["Not shrunk"]);

  const shrunk = await open(t, "plain/failure.html");
  assert.doesNotMatch(await shrunk.locator("header").innerText(), /KNOWN|damage|lacks/);
});

test("the faults of a long schedule are not said to be behind its failure", async (t) => {
  const page = await open(t, "plain/failure.html");
  assert.match(await page.locator("#factors-title").textContent() ?? "", /behind it/);
  await button(page, "Original").click();
  assert.match(await page.locator("#factors-title").textContent() ?? "", /may not need/);
});

for (const [fragment, missing] of [
  ["#schedule=original&show=all&event=3", "the original schedule"],
  ["#schedule=shrunk&event=99999", "event 99999"],
  ["#schedule=shrunk&show=causes&of=88888&event=3", "event 88888"],
  ["#schedule=shrunk&show=pair&node=ada&node=eve", "node eve"],
]) {
  test(`a link to ${missing}, which the page lacks, gets a notice and keeps its address`, async (t) => {
    const page = await open(t, "plain/follower.html", fragment);
    assert.match(await page.locator("#astray").innerText(), new RegExp(`names ${missing}, which [^]*seedbed view a `));
    assert.equal(new URL(page.url()).hash, fragment);
    await page.keyboard.press("ArrowUp");
    assert.ok(await page.locator("#astray").isHidden());
  });
}

test("the way back from a failure stops at each decision, and still reaches the command", async (t) => {
  const page = await open(t, "plain/deadline.html");
  const path = [];
  for (let step = 0; step < 4; step++) {
    await page.keyboard.press("ArrowLeft");
    path.push(await selected(page));
  }
  assert.deepEqual(path.slice(0, 3), ["crashed", "one-way partition from bob to ada", "emitted RequestStarted req=7"]);
  assert.match(path[3] ?? "", /FindNodes/);
});

test("`p` gives the failure's nodes on its row, and a request's two ends on its start", async (t) => {
  for (const fragment of ["", "#event=4"]) {
    const page = await open(t, "plain/deadline.html", fragment);
    await page.keyboard.press("p");
    assert.match(page.url(), /show=pair&node=ada&node=bob/);
  }
});

test("keys move no row behind the legend, and Escape leaves the list of nodes", async (t) => {
  const page = await open(t, "plain/deadline.html");
  for (const key of ["?", "ArrowUp", "?"]) await page.keyboard.press(key);
  assert.equal(await selected(page), "check failed: deadline");
  await page.locator("#pair-0").focus();
  for (const key of ["Escape", "ArrowUp"]) await page.keyboard.press(key);
  assert.equal(await selected(page), "Ping delivered");
});

test("a resized window keeps its place", async (t) => {
  const page = await open(t, "plain/deadline.html", "#schedule=original&show=all");
  await page.locator("#scroller").evaluate((scroller) => scroller.scrollTo(0, 0));
  const resized = page.evaluate(() => new Promise((done) => globalThis.addEventListener("resize", () => done(null))));
  await page.evaluate(() => null);
  await page.setViewportSize({ width: 1150, height: 700 });
  await resized;
  assert.equal(await page.locator("#scroller").evaluate((scroller) => scroller.scrollTop), 0);
});

test("a known failure's title says so", async (t) => {
  assert.match(await (await open(t, "plain/follower.html")).title(), /^KNOWN /);
});

test("every row has a mark", async (t) => {
  const page = await open(t, "plain/disturbed.html", "#show=all&routine=on");
  assert.equal(await page.locator(".row.output").count(), 1);
  const marks = await page.locator(".row").evaluateAll((rows) => rows.map((row) => row.querySelector(".mark")?.textContent ?? ""));
  assert.ok(!marks.includes(""), marks.join());
});

test("a delayed datagram is amber, and a one-way partition's wall differs", async (t) => {
  const page = await open(t, "plain/disturbed.html", "#show=all");
  assert.equal(await page.locator("#diagram .flight.deliver.decision").count(), 1);
  assert.ok((await page.locator("#diagram .wall.one-way").count()) > 0);
});

test("the way back from a failure stops at a reboot, and at a part from the earlier boot", async (t) => {
  const page = await open(t, "plain/disturbed.html");
  const path = [];
  for (let step = 0; step < 10; step++) {
    await page.keyboard.press("ArrowLeft");
    path.push(await selected(page));
  }
  assert.match(path.join("\n"), /2\/2.* delivered[^]*boot[^]*crashed[^]*1\/2.* delivered/);
});

test("an arrow whose send is off the page comes from above its first row", async (t) => {
  const page = await open(t, "plain/disturbed-late.html", "#show=all");
  assert.match((await page.locator("#diagram .flight.deliver").getAttribute("d")) ?? "", /^M\S+ 0L/);
});

test("a late page has the impairments that are in force, and no other", async (t) => {
  const page = await open(t, "plain/disturbed-late.html", "#show=all&routine=on");
  assert.deepEqual((await page.locator(".row.machine .what").allTextContents()).map((text) => /\ds/.exec(text)?.[0]), ["2s"]);
});

test("a datagram for a node that shrinking removed is no fault", async (t) => {
  const page = await open(t, "plain/disturbed.html");
  assert.match(await page.locator("#factors").innerText(), /crashed/);
  assert.doesNotMatch(await page.locator("#factors").innerText(), /is down/);
});

test("a partition has a wall and a mark although the node that it isolates is in the shared lane", async (t) => {
  const page = await open(t, "plain/isolated.html", "#show=all&routine=on");
  assert.ok((await page.locator("#diagram .wall").count()) > 0);
  assert.ok((await page.locator(".row.partition .mark").count()) > 0);
});

test("the parts behind a failure are those of its own request, though no part names one", async (t) => {
  const page = await open(t, "plain/two-requests.html");
  await button(page, "Causes").click();
  const causes = await rows(page);
  assert.equal(causes.filter((row) => row === "Nodes part 1/2 delivered").length, 2);
  assert.deepEqual(causes.filter((row) => /req=2|\/3/.test(row)), []);
});

test("a loss is marked between its ends, on no lane", async (t) => {
  const page = await open(t, "plain/two-requests.html", "#show=all&routine=on&event=0");
  const places = (/** @type {string} */ what) => page.locator(what).evaluateAll((all) => all.map((it) => Number(it.getAttribute("x"))));
  const [heads, losses] = [await places(".head"), await places(".row.drop .mark")];
  assert.deepEqual(losses.map((x) => heads.findIndex((head) => head > x)), [3, 1, 1]);
  assert.ok(!losses.some((x) => heads.includes(x)));
});

test("a restart has one star, whatever it does to the disk", async (t) => {
  const page = await open(t, "plain/two-requests.html", "#show=all&routine=on&event=0");
  assert.deepEqual(await page.locator(".row.decision .what").allTextContents(), ["crashed", "Nodes part 2/2 dropped"]);
});

test("every command names the build that made the page, and `s` says that there is no other schedule", async (t) => {
  const page = await open(t, "plain/two-requests.html");
  await page.keyboard.press("s");
  assert.match(await page.locator("#astray:visible").innerText(), /only one schedule/);
  const commands = await page.locator(".command").allTextContents();
  assert.ok(commands.length >= 3 && commands.every((it) => it.includes(" '--build=my build'")), String(commands));
});
