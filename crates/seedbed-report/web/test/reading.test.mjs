// A failure's page can be read in any window, and says what it shows and what it leaves out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { button, lanes, open, rows } from "./fixture.mjs";

for (const width of [800, 1280]) {
  test(`no row is cut or overlaps another at ${width} pixels`, async (t) => {
    for (const [name, fragment] of [
      ["plain/deadline.html", ""],
      ["plain/deadline.html", "#schedule=original&show=all&event=504"],
      ["plain/failure.html", "#schedule=original&show=all"],
      ["hostile/failure.html", ""],
    ]) {
      const page = await open(t, name, fragment, width);
      const overflowing = await page.locator("#diagram").evaluate((diagram) =>
        [...diagram.querySelectorAll(".who, .what, .note")].flatMap((text) => {
          const [own, band] = [text, text.parentElement?.querySelector(".band")].map((each) => each?.getBoundingClientRect());
          const fits = own && band && own.right <= band.right && own.top >= band.top && own.bottom <= band.bottom;
          return fits || !text.textContent ? [] : [text.textContent];
        }),
      );
      assert.deepEqual(overflowing, [], name + fragment);
      assert.ok((await rows(page)).length >= 3, name + fragment);
      if (name.includes("deadline")) assert.ok((await rows(page)).some((row) => /^emitted Answered.*n25 seq 1$/.test(row)));
    }
  });
}

test("a pair whose traffic is not on the page gets the command that shows it", async (t) => {
  const page = await open(t, "plain/deadline.html");
  assert.ok(await page.locator("#gaps").isHidden());
  await button(page, "Original").click();
  assert.match(await page.locator("#gaps").innerText(), /holds 2,819 of this log's 3,317 events: those of ada, bob, from/);

  await page.locator("#pair-0").selectOption("n7");
  assert.match(await page.locator("#gaps").innerText(), /leaves out the timers, events and faults of n7\./);
  await page.locator("#pair-1").selectOption("n300");
  assert.match(await page.locator("#gaps").innerText(), /leaves out the traffic between n7 and n300\./);
  assert.match(await page.locator("#gaps code").innerText(), /^seedbed view 'a b.seedbed' '?--node=n7'? '?--node=n300'? --out=pair-n7-n300.html$/);
});

test("a page that starts late says so, and keeps boot numbers and an outage that had begun", async (t) => {
  const page = await open(t, "plain/from-45ms.html");
  assert.match(await page.locator("#gaps").innerText(), /those from 0\.050000s to 1\.010000s\. It adds 1 fault in force by then\. It leaves out event 4, which the failure is about/);
  assert.equal(await page.locator(".row.deliver .who").textContent(), "bob#2 -> ada");
  assert.equal(await page.locator("#diagram .outage.crash").count(), 1);
});

test("a schedule that ended before the page starts keeps its tab", async (t) => {
  const page = await open(t, "plain/from-1500ms.html");
  assert.equal(await button(page, "Original").getAttribute("aria-pressed"), "true");
  await button(page, "Shrunk").click();
  assert.match(await page.locator("#gaps").innerText(), /holds none of this log's 19 events, which end at 1\.010000s/);
  for (const key of ["ArrowDown", "ArrowLeft", "ArrowRight", "d", "p", "c"]) await page.keyboard.press(key);
  await button(page, "Causes").click();
  assert.deepEqual(await rows(page), []);
});

test("a partition names the nodes that take part, and is a wall between their lanes until it heals", async (t) => {
  const page = await open(t, "plain/deadline.html");
  assert.deepEqual(await lanes(page), ["ada", "bob"]);
  assert.equal(await page.locator(".row.partition .what").textContent(), "one-way partition from bob to ada");
  const box = (/** @type {string} */ selector) =>
    page.locator(selector).evaluate((element) => element.getBoundingClientRect().toJSON());
  const [wall, start, end, ada, bob] = await Promise.all(
    ["#diagram .wall", ".row.partition .band", ".row.heal .band", ".head >> nth=0", ".head >> nth=1"].map(box),
  );
  assert.ok(ada.right < wall.left && wall.right < bob.left);
  assert.ok(start.top < wall.top && wall.top < start.bottom && end.top < wall.bottom && wall.bottom < end.bottom);
});

test("a divergence marks its first difference, with what each attempt did", async (t) => {
  const page = await open(t, "plain/run-3.html");
  assert.match(await page.locator("#message").innerText(), /first differ at event 2, on ada/);
  const note = () => page.locator(".row.selected.noted .note").textContent();
  assert.match((await note()) ?? "", /^The first difference\.In the run: .*byte 1: aa03\)In its replay: .*byte 1: bb03\)$/);
  await button(page, "Second").click();
  assert.match((await note()) ?? "", /In its replay: .*bb03\)In the run: .*aa03\)$/);
});

test("the legend explains every mark and line that the diagram draws", async (t) => {
  for (const name of ["plain/failure.html", "plain/deadline.html"]) {
    const page = await open(t, name);
    await button(page, "Legend").click();
    assert.ok(await page.locator("#legend").isVisible());
    const explained = await page.locator("#legend dt").allTextContents();
    for (const mark of await page.locator("#diagram :is(.mark, .star)").allTextContents()) {
      assert.ok(mark !== "" && explained.includes(mark), mark);
    }
    const drawn = await page
      .locator("#diagram :is(path, rect):not(.band, .lane)")
      .evaluateAll((shapes) => shapes.flatMap((shape) => [...shape.classList]));
    for (const style of new Set(drawn)) assert.ok((await page.locator(`#legend svg .${style}`).count()) > 0, style);
  }
});

test("a page that starts inside a partition draws it, and only a pair that it separated sees it heal", async (t) => {
  const page = await open(t, "plain/from-32ms.html");
  assert.equal(await page.locator("#diagram .wall").count(), 1);
  const other = await open(t, "plain/from-32ms.html", "#schedule=original&show=pair&node=n3&node=n4");
  assert.equal(await other.locator(".row.heal").count(), 0);
});

test("a page of a stretch of time gives the command for a pair, in that time", async (t) => {
  const page = await open(t, "plain/from-45ms.html", "#schedule=original&show=pair&node=n3&node=n4");
  assert.match(await page.locator("#gaps code").innerText(), /--node=n4'? --from=45000000ns --out=pair-n3-n4.html$/);
});

test("a page that was made for a pair opens on it, in the schedule that has its traffic", async (t) => {
  const page = await open(t, "plain/chosen-pair.html");
  assert.equal(await button(page, "Original").getAttribute("aria-pressed"), "true");
  assert.deepEqual(await lanes(page), ["ada", "n2"]);
  assert.ok((await rows(page)).includes("Ping delivered"));
});

test("a pair has its datagrams even if one of the two was left out", async (t) => {
  const page = await open(t, "plain/absent.html", "#show=pair&node=ada&node=node+2");
  assert.ok((await rows(page)).includes("Ping sent"));
});

test("a pair has the failure's subject, whatever its node was dealing with", async (t) => {
  const page = await open(t, "plain/absent.html", "#show=pair&node=ada&node=bob");
  assert.ok((await rows(page)).includes("emitted RequestStarted req=799"));
});

test("a message keeps its lines", async (t) => {
  const page = await open(t, "plain/absent.html");
  assert.equal(await page.locator("#message").innerText(), "one line\nand another");
});

test("the causes of a failure at a reply's last part include its other parts", async (t) => {
  const page = await open(t, "plain/failure.html", "#show=causes");
  assert.ok((await rows(page)).includes("Nodes req=7 part 2/3 delivered"));
});

test("the place in the other schedule outlasts a reload, and a count of matches does not outlast a switch", async (t) => {
  const page = await open(t, "plain/failure.html", "#schedule=original&show=pair&node=ada&node=n490");
  await page.keyboard.press("s");
  await page.reload();
  await page.locator("#search").fill("Nodes");
  await page.keyboard.press("Enter");
  await button(page, "Original").click();
  assert.deepEqual(await lanes(page), ["ada", "n490"]);
  assert.equal(await page.locator("#found").textContent(), "");
});
