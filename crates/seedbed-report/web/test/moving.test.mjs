// The reader can follow causes, search, and come back to any place.
import assert from "node:assert/strict";
import { test } from "node:test";
import { button, open, rows, selected } from "./fixture.mjs";

test("the causes of a missed deadline include its request, though it looks like chatter", async (t) => {
  const page = await open(t, "plain/deadline.html", "#schedule=original");
  assert.equal(await page.locator("#subject span").textContent(), "emitted RequestStarted req=7");
  await page.keyboard.press("ArrowLeft");
  assert.equal(await selected(page), "emitted RequestStarted req=7");
  assert.equal(await page.locator(".row.selected .note").textContent(), "The failure is about this event.");
});

for (const schedule of ["shrunk", "original"]) {
  test(`the causes of a failure include the crash, the boot and the lost part, in the ${schedule} schedule`, async (t) => {
    const page = await open(t, "plain/deadline.html", `#schedule=${schedule}`);
    await button(page, "Causes").click();
    const causes = await rows(page);
    for (const cause of ["crashed", "booted at 127.1.0.2:9000", "Nodes req=7 part 2/2 lost at a partition"]) {
      assert.ok(causes.includes(cause), cause);
    }
    assert.ok(!causes.some((cause) => cause.includes("Ping")));

    await page.locator(".row.drop").click();
    assert.match(await page.locator("#factors").innerText(), /one-way partition from bob to ada/);
  });
}

test("Right retraces Left", async (t) => {
  const page = await open(t, "plain/failure.html");
  const path = [];
  for (let step = 0; step < 5; step++) {
    path.push(await selected(page));
    await page.keyboard.press("ArrowLeft");
  }
  for (const text of path.reverse()) {
    await page.keyboard.press("ArrowRight");
    assert.equal(await selected(page), text);
  }
});

test("search finds hidden events, upwards and downwards, and its letters are not shortcuts", async (t) => {
  const page = await open(t, "plain/deadline.html", "#schedule=original");
  await page.keyboard.press("/");
  await page.keyboard.type("requeststarted req=79");
  for (const [key, request, count] of [["Enter", 799, 10], ["Enter", 798, 9], ["Shift+Enter", 799, 10]]) {
    await page.keyboard.press(String(key));
    assert.equal(await selected(page), `emitted RequestStarted req=${request}`);
    assert.equal(await page.locator("#found").textContent(), `${count} of 10`);
  }
  await page.keyboard.type("x\n");
  assert.equal(await page.locator("#found").textContent(), "No match");
});

test("each schedule keeps its place, and Back and Forward retrace the reader's views", async (t) => {
  const page = await open(t, "plain/deadline.html");
  await page.locator(".row.crash").click();
  await button(page, "Pair").click();
  const place = page.url();
  await button(page, "Original").click();
  assert.equal(await selected(page), "check failed: deadline");
  await button(page, "Shrunk").click();
  assert.deepEqual([page.url(), await selected(page)], [place, "crashed"]);

  const pressed = () => page.locator("[aria-pressed=true]").allTextContents();
  for (const expected of [["Original", "All"], ["Shrunk", "Pair"], ["Shrunk", "All"]]) {
    await page.goBack();
    assert.deepEqual(await pressed(), expected);
  }
  assert.equal(await selected(page), "crashed");
  await page.goForward();
  assert.deepEqual(await pressed(), ["Shrunk", "Pair"]);
});

test("the link to an event is copied", async (t) => {
  const page = await open(t, "plain/deadline.html");
  await page.locator(".row.crash").click();
  await page.getByText("Link to it").click();
  await page.getByText("Copied").waitFor();
  const link = await page.evaluate(() => navigator.clipboard.readText());
  assert.equal(await selected(await open(t, "plain/deadline.html", new URL(link).hash)), "crashed");
});

test("a reload changes no step along the causes", async (t) => {
  const walk = async (/** @type {boolean} */ reloads) => {
    const [page, path] = [await open(t, "plain/two-requests.html"), /** @type {unknown[]} */ ([])];
    for (let step = 0; step < 6; step++) {
      await page.keyboard.press("ArrowLeft");
      path.push(await selected(page));
      if (reloads) await page.reload();
    }
    return path;
  };
  const path = await walk(false);
  assert.ok(path.includes("Nodes part 2/2 dropped"), String(path));
  assert.deepEqual(await walk(true), path);
});

test("Left goes to the cause after a node is chosen in a menu", async (t) => {
  const page = await open(t, "plain/two-requests.html");
  await page.locator("#pair-1").focus();
  await page.locator("#pair-1").selectOption("n2");
  await page.keyboard.press("ArrowLeft");
  assert.match(page.url(), /node=ada&node=n2/);
  assert.equal(await selected(page), "Nodes part 1/2 delivered");
});
