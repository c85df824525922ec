// The browser's half of tests/faults/health/console.py. It prints what is wrong, if anything is.

import { execFileSync, spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const { TALLYDB, TALLYDB_DIR, CHROMIUM } = process.env;
const { tokens, nodes } = JSON.parse(readFileSync(`${TALLYDB_DIR}/lab.json`));
const isControl = process.argv.includes("--control");
const tallydb = (...words) => execFileSync(TALLYDB, words, { encoding: "utf8" });

const browser = await chromium.launch({
  executablePath: CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-background-networking", "--disable-gpu"],
});
const page = await browser.newPage({ ignoreHTTPSErrors: true });
const see = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function open(view, token) {
  await page.goto(`https://${nodes[0].http}/#${view}`);
  await signIn(token);
  await see("#health", "nodes");
}

const parts = {
  async frozen() {
    await open("statement/100", tokens.auditor);
    await see("#view-statement dd", "USD");
    const saysFrozen = /frozen/i.test(await page.locator("#view-statement").innerText());
    if (saysFrozen === isControl) console.log("the statement hides whether the account is frozen");
  },

  async token() {
    await open("statement/100", JSON.parse(tallydb("token", "create", "visitor", "--role", "auditor", "--json")).token);
    await see("#view-statement", "fund-100");
    tallydb("token", "revoke", "visitor");
    await see("dialog[open]", "revoked");
    if (isControl) await page.reload();
    await signIn(JSON.parse(tallydb("token", "create", "watcher", "--role", "monitor", "--json")).token);
    await sleep(5000);
    const shown = await page.locator("#view-statement").innerText();
    if (shown.includes("fund-100")) console.log("a monitor is shown the last auditor's statement");
  },

  async green() {
    await open("cluster", tokens.admin);
    await sleep(5000);
    const fails = () => spawnSync(TALLYDB, ["status"]).status !== 0;
    if (fails() && (await page.locator("#health.good").isVisible()) && fails()) console.log("it is green while status fails");
  },

  async clock() {
    await open("cluster", tokens.admin);
    if (!isControl) tallydb("lab", "clock", "--node", "1", "--skew", "10s");
    await sleep(10_000);
    const health = await page.locator("#health").innerText();
    if (/^[45] of 5 nodes: silent/.test(health)) console.log(`with four sound nodes it says "${health}"`);
  },

  async moment() {
    const moment = new Date().toISOString().slice(0, 19) + (isControl ? "" : "+00:00");
    await open(`audit/${encodeURIComponent(moment)}`, tokens.auditor);
    await page.locator("#view-audit :is(.pill, .problem)").waitFor();
    if (await page.locator("#view-audit .problem").isVisible()) console.log(`the audit refuses ${moment}`);
  },
};

try {
  await parts[process.argv[2]]();
} finally {
  await browser.close();
}
