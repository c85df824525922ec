// The console in a real browser, on a secure lab. `make test-console` runs it.
// With SCREENSHOTS=DIR it leaves a picture of the page after each test.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

import { stageHazards } from "./hazards.js";
import { HOT_RANGE, SILENT_NODE, largeCluster } from "./large-cluster.js";

const { TALLYDB, TALLYDB_DIR, LAB_HTTP, CHROMIUM, SCREENSHOTS } = process.env;
const { tokens } = JSON.parse(readFileSync(`${TALLYDB_DIR}/lab.json`));
const home = `https://${LAB_HTTP}/`;
const tallydb = (...words) => execFileSync(TALLYDB, words, { encoding: "utf8" });

const browser = await chromium.launch({
  executablePath: CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-background-networking", "--disable-gpu"],
});
after(() => browser.close());

/** A test with a page of its own, which may neither throw nor fetch from anywhere else. */
function visit(name, steps) {
  test(name, async () => {
    // The browser does not know the lab's CA.
    const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1440, height: 1000 } });
    const faults = [];
    page.setDefaultTimeout(120_000);
    page.on("pageerror", error => faults.push(error.stack));
    page.on("console", line => /Content Security Policy/.test(line.text()) && faults.push(line.text()));
    page.on("request", request => request.url().startsWith(home) || faults.push(request.url()));
    const see = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
    const signIn = async token => {
      await page.getByLabel("Token").fill(token);
      await page.getByRole("button", { name: "Sign in" }).click();
    };
    try {
      await steps({ page, see, signIn });
    } finally {
      if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/${name}.png`, fullPage: true });
      await page.close();
      assert.deepEqual(faults, []);
    }
  });
}

visit("nothing shows without a good token, and a revoked one stops working", async ({ page, see, signIn }) => {
  await page.goto(home);
  await signIn("wrong");
  await see("dialog", "unknown, or has been revoked");
  assert.equal(await page.locator(".zone").count(), 0);

  await signIn(JSON.parse(tallydb("token", "create", "visitor", "--role", "auditor", "--json")).token);
  await see("#health", "3 nodes serving");
  assert.equal(await page.locator(".zone").count(), 3);
  await see(".node", /ε 4\.\d ms/);
  await page.locator("#ranges tbody td:last-child", { hasText: /\d/ }).nth(1).waitFor();
  assert.equal(await page.locator("#ranges a, #suggestion a").count(), 0, "empty books have a hot account");
  tallydb("token", "revoke", "visitor");
  await see("dialog[open]", "unknown, or has been revoked");
});

visit("an application may watch, but may not audit or cause a failure", async ({ page, see, signIn }) => {
  await page.goto(home);
  await signIn(tokens.app);
  await page.getByRole("button", { name: "Stall" }).click();
  await see("[data-act=stall] output", "Only an admin");
  await page.goto(`${home}#audit/now`);
  await see("#view-audit .problem", /role/);
});

async function postAsTreasurer(page, path, data) {
  const answer = await page.request.post(home + path, { data, headers: { authorization: `Bearer ${tokens.treasurer}` } });
  return [429, 503, 504].includes(answer.status()) ? postAsTreasurer(page, path, data) : assert.ok(answer.ok(), await answer.text());
}

visit("an auditor follows a statement to the books at that moment", async ({ page, see, signIn }) => {
  const [mint, wallet] = ["18446744073709551615", "9007199254740993"];
  const post = (path, data) => postAsTreasurer(page, path, data);
  const pay = (id, amount) =>
    post("v1/transfers", { id, legs: [{ account: mint, amount: `-${amount}` }, { account: wallet, amount }] });
  await post("v1/accounts/batch", { accounts: [{ id: mint, allow_negative: true }, { id: wallet }] });
  await pay("<b>first</b>", "9007199254740993");
  for (let i = 0; i < 25; i++) await pay(`later-${i}-${"x".repeat(64)}`, "1");
  await post("v1/accounts", { id: 7 });

  await page.setViewportSize({ width: 1200, height: 1000 });
  await page.goto(`${home}#statement`);
  await signIn(tokens.auditor);
  await page.getByLabel("Account", { exact: true }).fill("404");
  await page.keyboard.press("Enter");
  await see("#view-statement .problem", /account/);
  await page.getByLabel("Account", { exact: true }).fill(wallet);
  await page.keyboard.press("Enter");
  await see("#view-statement dd", /^9,007,199,254,741,018$/);
  await see("#view-statement dd", /^USD$/);
  await page.getByRole("button", { name: "Older entries" }).click();
  const first = page.locator("tr", { hasText: "<b>first</b>" });
  assert.match(await first.innerText(), /\+9,007,199,254,740,993\s/);
  const hiddenWidth = page.locator("#view-statement .scrolls").evaluate(card => card.scrollWidth - card.clientWidth);
  assert.equal(await hiddenWidth, 0, "the balances are cut off");

  const moment = await first.getByRole("link").first().innerText();
  await first.getByRole("link").first().click();
  await see("#view-audit .pill", "The books balance");
  const shown = () => page.locator("#view-audit dd").allInnerTexts();
  assert.deepEqual((await shown()).slice(0, 2), [moment, "2"]);
  for (const [typed, selector, text] of [["", "dd", /^3$/], [moment, "dd", moment], ["2027-02-31", ".problem", "Give a time"]]) {
    await page.getByLabel("Moment").fill(typed);
    await page.keyboard.press("Enter");
    await see(`#view-audit ${selector}`, text);
  }
});

visit("a statement and an audit show any currency in minor units", async ({ page, see, signIn }) => {
  const post = (path, data) => postAsTreasurer(page, path, data);
  await page.goto(`${home}#statement`);
  await signIn(tokens.auditor);
  for (const [currency, mint, wallet] of [["HUF", "9007199254741001", "9007199254741002"], ["USDC", "9007199254741003", "9007199254741004"]]) {
    await post("v1/accounts/batch", { accounts: [{ id: mint, currency, allow_negative: true }, { id: wallet, currency }] });
    await post("v1/transfers", { id: "issue", legs: [{ account: mint, amount: "-12345", currency }, { account: wallet, amount: "12345", currency }] });
    await page.goto(`${home}#statement/${mint}`);
    await see("#view-statement dl", new RegExp(`${currency}\\s*Balance, in minor units\\s*−12,345`));
  }
  await page.goto(`${home}#audit/now`);
  await see("#view-audit .pill", "The books balance");
  await see("#view-audit td", "USDC");
});

visit("a statement finds the entries behind many holds, and tells states and ids apart", async ({ page, see, signIn }) => {
  const [mint, wallet, spare] = ["9007199254741007", "9007199254741008", "9007199254741009"];
  const post = (path, data) => postAsTreasurer(page, path, data);
  await post("v1/accounts/batch", { accounts: [{ id: mint, allow_negative: true }, { id: wallet }, { id: spare }] });
  const long = "6f1c2a9e-7b3d-4e58-9a41-0c5d8e2f7b63/parcel-1";
  for (const id of [long, "a\u202ebc", "a b", "a  b"]) {
    await post("v1/transfers", { id, legs: [{ account: mint, amount: -5 }, { account: wallet, amount: 5 }] });
  }
  await post(`v1/accounts/${wallet}/freeze`, { id: "fraud" });
  await post(`v1/accounts/${spare}/close`, { id: "unused" });
  // Each of these is what the API answers for a run of some 32,000 holds.
  let emptyPages = 2;
  await page.route("**/entries?*", route => {
    const next = new URL(route.request().url()).searchParams.get("cursor");
    return emptyPages-- > 0 ? route.fulfill({ json: { entries: [], next } }) : route.continue();
  });

  await page.goto(`${home}#statement/${wallet}`);
  await signIn(tokens.auditor);
  await see("#view-statement dd", /^20$/);
  const ids = page.locator(".transfer-id");
  assert.deepEqual(await ids.allInnerTexts(), ["aU+0020U+0020b", "a b", "aU+202Ebc", long]);
  assert.equal(await ids.last().evaluate(id => id.scrollWidth - id.clientWidth), 0, "an id is cut off");
  await see("#view-statement .pill", "This account is frozen");
  await page.goto(`${home}#statement/${spare}`);
  await see("#view-statement .pill", "This account is closed");
  await page.goto(`${home}#statement/${mint}`);
  await see("#view-statement dt", /^Available$/);
  assert.equal(await page.locator("#view-statement .pill").count(), 0);
});

visit("a statement takes a pasted number and a past moment, and goes on after a failed page", async ({ page, see, signIn }) => {
  const [card, shop] = ["9007199254741013", "9007199254741014"];
  const post = (path, data) => postAsTreasurer(page, path, data);
  await post("v1/accounts/batch", { accounts: [{ id: card, credit_limit: 7500 }, { id: shop }] });
  const legs = [{ account: card, amount: -1 }, { account: shop, amount: 1 }];
  await post("v1/transfers/batch", { mode: "ordered", transfers: Array.from({ length: 30 }, (_, i) => ({ id: `buy-${i}`, legs })) });

  await page.goto(`${home}#statement`);
  await signIn(tokens.auditor);
  const ask = async (label, text) => {
    await page.getByLabel(label, { exact: label === "Account" }).fill(text);
    await page.keyboard.press("Enter");
  };
  await ask("Account", " 9 007 199 254 741 013 ");
  await see("#view-statement dl", /Credit limit\s*7,500/);

  await page.route("**/entries?*", route => route.fulfill({ status: 503, json: { code: "unavailable", detail: "no leaseholder" } }), { times: 1 });
  await page.getByRole("button", { name: "Older entries" }).click();
  await see("#view-statement .problem", "cannot be reached");
  await page.getByRole("button", { name: "Older entries" }).click();
  await ask("As of", await page.locator("tr", { has: page.getByText("buy-2", { exact: true }) }).getByRole("link").first().innerText());
  await see("#view-statement dl", /minor units\s*−3A/);
  assert.deepEqual(await page.locator(".transfer-id").allInnerTexts(), ["buy-2", "buy-1", "buy-0"]);

  await ask("As of", "2001-02-03");
  await see("#view-statement .problem", /^The moment is before the books began/);
  await ask("Account", "18446744073709551616");
  await see("#view-statement .problem", "Give an account's number");
});

visit("a double click runs one audit", async ({ page, see, signIn }) => {
  let audits = 0;
  await page.route("**/v1/audits", route => route.fulfill({ json: { timestamp: "1", accounts: ++audits, totals: {}, balanced: true } }));
  await page.goto(`${home}#audit`);
  await signIn(tokens.auditor);
  for (const [i, name] of ["Audit", "A minute ago"].entries()) {
    await page.getByRole("button", { name, exact: true }).dblclick({ delay: 300 });
    await see("#view-audit dl", new RegExp(`Accounts\\s*[${i + 1}-9]`));
    assert.equal(audits, i + 1);
  }
});

visit("a token's answers go when it does", async ({ page, see, signIn }) => {
  const create = (name, role) => JSON.parse(tallydb("token", "create", name, "--role", role, "--json")).token;
  await postAsTreasurer(page, "v1/accounts", { id: "9007199254741010" });
  await page.goto(`${home}#audit/now`);
  await signIn(create("leaver", "auditor"));
  await see("#view-audit .pill", "The books balance");
  await page.goto(`${home}#statement/9007199254741010`);
  await see("#view-statement dd", "USD");
  tallydb("token", "revoke", "leaver");
  await see("dialog[open]", "revoked");
  assert.equal(await page.locator(".answer dd, .zone").count(), 0);
  await signIn(create("watcher", "monitor"));
  await see("#view-statement .problem", /role/);
  assert.equal(await page.locator(".answer dd").count(), 0);
});

visit("an audit takes every moment that the API does, whatever the browser's clock says", async ({ page, see, signIn }) => {
  await page.clock.setFixedTime(Date.now() + 3_600_000);
  await page.goto(`${home}#audit/Now`);
  await signIn(tokens.auditor);
  await see("#view-audit .pill", "The books balance");
  const second = (await page.locator("#view-audit dd").first().innerText()).slice(0, 19);
  const inDelhi = new Date(Date.parse(`${second}Z`) + 5.5 * 3_600_000).toISOString().replace(".000Z", "+05:30");
  await page.goto(`${home}#audit/${inDelhi}`);
  await see("#view-audit dd", `${second}.000000000`);
  await page.goto(`${home}#audit/%`);
  await see("#view-audit .problem", "Give a time");

  const asked = page.waitForRequest("**/v1/audits");
  await page.getByRole("button", { name: "A minute ago" }).click();
  assert.ok((await asked).postDataJSON().at / 1e6 < Date.now());
});

visit("declines are not charted as commits", async ({ page }) => {
  const [poor, payee] = ["9007199254741011", "9007199254741012"];
  const headers = { authorization: `Bearer ${tokens.treasurer}` };
  /** The total that the chart is drawn from, once every node has reported anew. */
  async function commits() {
    for (const began = Date.now(); Date.now() < began + 120_000; await page.waitForTimeout(200)) {
      const { nodes } = await (await page.request.get(`${home}console/overview`, { headers })).json();
      if (nodes?.every(node => node.report?.at > began + 1000)) return nodes.reduce((sum, node) => sum + node.report.outcomes, 0);
    }
    assert.fail("the nodes do not report");
  }
  await postAsTreasurer(page, "v1/accounts/batch", { accounts: [{ id: poor }, { id: payee }] });
  const before = await commits();
  const legs = [{ account: poor, amount: -1 }, { account: payee, amount: 1 }];
  await postAsTreasurer(page, "v1/transfers/batch", { transfers: Array.from({ length: 50 }, (_, i) => ({ id: `t${i}`, legs })) });
  // The nodes make a few commits of their own.
  assert.ok((await commits()) - before < 50);
});

visit("a tenant's audit has no verdict", async ({ page, see, signIn }) => {
  const [mint, wallet] = ["9007199254741005", "9007199254741006"];
  await postAsTreasurer(page, "v1/accounts/batch", { accounts: [{ id: mint, allow_negative: true }, { id: wallet }] });
  await postAsTreasurer(page, "v1/transfers", { id: "deposit", legs: [{ account: mint, amount: -700 }, { account: wallet, amount: 700 }] });
  const made = tallydb("token", "create", "shop", "--role", "auditor", "--accounts", `${wallet}-${wallet}`, "--json");
  await page.goto(`${home}#audit/now`);
  await signIn(JSON.parse(made).token);
  await see("#view-audit .pill", `What came into accounts ${wallet}-${wallet} from outside`);
  await see("#view-audit td", "700");
});

visit("a visitor starts traffic and watches the three failures", async ({ page, see, signIn }) => {
  const press = name => page.getByRole("button", { name, exact: true }).click();
  await page.goto(home);
  await signIn(tokens.admin);
  await press("Start");
  await see("#throughput dd", /^[1-9][\d,]{2,}$/);
  await see("#events li", /split/);
  await see("#events li", /lease/);

  await press("Heat");
  await see("[data-act=merchant] output", /[1-9][\d,]* answered/);

  await press("Pause");
  await see("#events li", /fell silent/);
  await see("[data-act=pause] output", /woke after/);

  tallydb("lab", "clock", "--node", "2", "--skew", "2ms", "--uncertainty", "6ms");
  const clocks = () => JSON.parse(readFileSync(`${TALLYDB_DIR}/lab.json`)).nodes.map(node => node.clock);
  const spoilt = clocks();
  await press("Stall");
  await see(".node", /ε 25\d ms/);
  await see("#stages dl > :last-child dd", /^[1-9]\d\d$/);
  await see("[data-act=stall] output", "The clocks are back");
  assert.deepEqual(clocks(), spoilt);
  tallydb("lab", "clock");

  // No time passes for the button, so it is as the second half of a double click would find it.
  await page.evaluate(() => {
    const now = performance.now();
    performance.now = () => now;
  });
  await press("Stop");
  await see("[data-act=traffic]:not(.running) button", "Start");
  assert.ok(await page.getByRole("button", { name: "Start" }).isDisabled());
  await see("#health", "3 nodes serving");
  await page.goto(`${home}#audit/now`);
  await see("#view-audit .pill", "The books balance");
});

visit("with no majority it names the nodes that are down, and shows no figures", async ({ page, see, signIn }) => {
  await page.goto(home);
  await signIn(tokens.admin);
  await see("#health", "3 nodes serving");
  const others = JSON.parse(readFileSync(`${TALLYDB_DIR}/lab.json`)).nodes.filter(node => node.http !== LAB_HTTP);
  others.forEach(node => process.kill(node.pid, "SIGSTOP"));
  try {
    await see("#outage", `cannot reach nodes ${others.map(node => node.id).join(", ")}. Start them again`);
    for (const figures of ["#throughput", "#zones", "#ranges"]) assert.ok(await page.locator(figures).isHidden());
  } finally {
    others.forEach(node => process.kill(node.pid, "SIGCONT"));
  }
  await see("#health", "3 nodes serving");
  assert.ok((await page.locator("#outage").isHidden()) && (await page.locator("#zones").isVisible()));
  await see("#events li", "stopped answering");
  await see("#events li", "answered again");
});

visit("one silent node and one hot range stand out among thousands", async ({ page, see, signIn }) => {
  let second = 0;
  await page.route("**/console/overview", async route => {
    const real = await route.fetch();
    if (!real.ok()) return route.fulfill({ response: real });
    await route.fulfill({ json: largeCluster((second += 4), (await real.json()).bounds) });
  });
  await page.goto(home);
  await signIn(tokens.admin);
  await see("#health", "1 of 400 nodes: silent");
  await see(".ailing", `Node ${SILENT_NODE}: silent`);
  await see("#throughput dd", "149,625");
  await see("#ranges tbody tr:first-child td", String(HOT_RANGE));
  assert.ok(await page.locator("#lab").isHidden());

  const reddest = await page.locator("#heat canvas").evaluate(canvas => {
    const { data } = canvas.getContext("2d").getImageData(canvas.width - 8, 0, 1, canvas.height);
    const redness = Array.from({ length: canvas.height }, (_, y) => data[4 * y] - data[4 * y + 1]);
    return redness.indexOf(Math.max(...redness));
  });
  const { x, y, width } = await page.locator("#heat canvas").boundingBox();
  await page.mouse.move(x + width - 8, y + reddest + 1);
  await see("#tip", `Range ${HOT_RANGE}`);

  await page.getByLabel("Holding account").fill("30001");
  await see("#ranges tbody tr:only-child", "30000");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

/** Answers with a made-up cluster, a second later each time. Returns how to change it, or to fail, until the page has drawn that. */
async function stageOverviews(page) {
  let [second, change] = [0, () => {}];
  await page.route("**/console/overview", route => {
    const overview = { ...largeCluster(0, [10]), at: 1000 * ++second, cluster: `second ${second}` };
    [overview.nodes, overview.ranges] = [overview.nodes.slice(0, 25), overview.ranges.slice(0, 5)];
    return change(overview) === "fail" ? route.fulfill({ status: 503, json: { detail: "down" } }) : route.fulfill({ json: overview });
  });
  await page.goto(home);
  return async next => {
    change = next;
    const first = second + 1;
    await page.waitForFunction(
      ([first, fails]) => (fails ? document.querySelector("main.unknown") : document.querySelector("#where").textContent.split(" ")[1] >= first),
      [first, next.length === 0],
    );
  };
}

visit("a node whose disk is full is named", async ({ page, see }) => {
  const show = await stageOverviews(page);
  await show(({ nodes }) => Object.assign(nodes[2].report, { full: true, fit: false }));
  await see("#health", "1 of 25 nodes: full disk");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

visit("what the user points at stays in its place, and up to date", async ({ page, see }) => {
  const show = await stageOverviews(page);
  const loads = (...all) => ({ nodes, ranges }) => {
    all.forEach((load, i) => Object.assign(ranges[i], { load, hottest: `7${i}` }));
    all.forEach((load, i) => (nodes[i].load = 10 * load));
  };
  const column = (host, place) => page.locator(`${host} tbody tr:nth-child(-n+2) td:${place}-child`).allInnerTexts();
  await show(loads(900, 800));
  assert.deepEqual(await column("#nodes", "first"), ["Node 1", "Node 2"]);

  await page.locator("#node-2").hover();
  await see("#tip", "8,000 operations");
  await show(loads(900, 850));
  await see("#tip", "8,500 operations");

  await page.getByRole("link", { name: "70", exact: true }).hover();
  await page.mouse.down();
  await show(loads(500, 950));
  assert.deepEqual(await column("#ranges", "last"), ["500", "950"]);
  assert.deepEqual(await column("#nodes", "first"), ["Node 2", "Node 1"]);
  await page.mouse.up();
  await page.waitForURL("**/#statement/70");
});

visit("a range with no leader comes first, and an outage leaves a gap", async ({ page, see }) => {
  const show = await stageOverviews(page);
  const lose = ({ ranges }) => Object.assign(ranges[3], { leader: null, load: null });
  await show(overview => overview);
  await show(lose);
  await see("#ranges tbody tr:first-child", /^5.*No leader$/);
  await see("#events li", "Range 5 lost its leader");

  await show(() => "fail");
  await page.waitForResponse("**/console/overview");
  await page.waitForResponse("**/console/overview");
  await show(lose);
  const runs = await page.locator("#heat canvas").evaluate(canvas => {
    const { data } = canvas.getContext("2d").getImageData(canvas.width / 2, 30, canvas.width / 2, 1);
    return data.filter((_, i) => i % 4 === 3).map(alpha => alpha === 255).join("").match(/1{5,}/g).length;
  });
  assert.equal(runs, 2);
});

test("status, /readyz, the metrics and the console agree on each hazard", t => stageHazards(browser, t));
