import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync } from "node:fs";
import { test } from "node:test";
import { assertHostileTextIsInert, open, samples } from "./fixture.mjs";

test("the totals count audit mismatches as diverged, and both plots are drawn", async (t) => {
  const page = await open(t, "plain/report.html");
  assert.match(await page.locator("h1").innerText(), /DIVERGED 100 runs/);
  assert.deepEqual(await page.locator("#totals dd").allTextContents(), ["91", "3", "4", "1", "1"]);
  assert.match(await page.locator("#reached").innerText(), /reply-whole\s+49\s+49/);
  for (const plot of [0, 1]) {
    const shape = await page.locator("figure").nth(plot).locator(".shape").last().boundingBox();
    assert.ok(shape && shape.width > 0 && shape.height > 0);
  }
});

test("a group leads to its smallest example, and that leads back", async (t) => {
  const page = await open(t, "plain/report.html");
  const group = page.locator("article", { hasText: "reply-whole: a part is missing" });
  assert.match(await group.innerText(), /2 runs\. The smallest is run 1:[^]*seedbed replay \S+\.seedbed --shrunk/);

  await group.getByText("What happened").click();
  assert.match(await group.locator("pre").innerText(), /<- fails here/);
  await group.getByRole("link").click();
  assert.equal(await page.locator(".row.selected .what").textContent(), "check failed: reply-whole");
  await page.getByRole("link", { name: "Back to the report" }).click();
  assert.match(await page.locator("h1").innerText(), /100 runs/);
});

test("a group lists its other runs", async (t) => {
  const page = await open(t, "plain/report.html");
  await page.getByText("Other runs in this group").click();
  assert.match(await page.locator(".runs ul").innerText(), /^run 0: reply-whole, seed 0, shrunk to 5 nodes.*\nseedbed replay \S+ --shrunk$/);
});

test("commands name their files from the report's folder, so that they work in a copy of it", async (t) => {
  for (const name of ["report.html", "run-1.html"]) {
    const page = await open(t, `plain/${name}`);
    const text = (await page.locator(".command, pre").allTextContents()).join(" ");
    const files = text.match(/\S+\.seedbed/g) ?? assert.fail(`${name} has no command`);
    for (const file of files) assert.ok(readdirSync(`${samples}/plain`).includes(file), file);
  }
});

test("hostile names and reasons stay text", async (t) => {
  const page = await open(t, "hostile/report.html");
  await assertHostileTextIsInert(page, ["h1", "h3", "pre", ".runs", "#scenarios", "#reached", "#unexercised", "#unfinished"]);
});

test("tshark reads a capture", () => {
  const fields = ["frame.time_epoch", "ip.src", "udp.payload", "udp.checksum.status", "frame.comment"];
  const options = ["-n", "-o", "udp.check_checksum:TRUE", "-T", "fields", ...fields.flatMap((field) => ["-e", field])];
  const lines = execFileSync("tshark", ["-r", `${samples}/plain/failure.pcapng`, ...options], { encoding: "utf8" });
  assert.equal(lines.trim().split("\n").length, 5);
  assert.equal(lines.trim().split("\n")[4], "0.022000000\t127.1.0.1\t010203\t1\tada -> bob#2: Ping sent,0.025000s Ping dropped");
});
