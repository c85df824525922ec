// Stages each hazard on a lab of its own, and asks `status`, `/readyz`, the metrics and the console.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

const PATIENCE = 120_000;

/** Repeats `check` until it does not throw. */
async function eventually(check) {
  for (const end = performance.now() + PATIENCE; ; await sleep(200)) {
    try {
      return await check();
    } catch (error) {
      if (performance.now() > end) throw error;
    }
  }
}

class Lab {
  dir = mkdtempSync(`${tmpdir()}/tallydb-hazards-`);

  run(command) {
    const options = { env: { ...process.env, TALLYDB_DIR: this.dir }, timeout: PATIENCE };
    return new Promise(resolve =>
      execFile(process.env.TALLYDB, command.split(" "), options, (error, out, err) => resolve({ ok: !error, said: out + err })));
  }

  async must(...commands) {
    for (const command of commands) {
      const { ok, said } = await this.run(command);
      assert.ok(ok, `${command}: ${said}`);
    }
  }

  get nodes() {
    return JSON.parse(readFileSync(`${this.dir}/lab.json`)).nodes;
  }

  get(id, path) {
    return fetch(`http://${this.nodes.find(node => node.id === id).http}${path}`, { signal: AbortSignal.timeout(5000) });
  }

  /** The nodes whose answer at `path` is missing, or does not match. */
  async lacking(path, pattern) {
    const ask = ({ id }) => this.get(id, path).then(async answer => pattern.test(await answer.text()) && answer.ok, () => false);
    const { nodes } = this;
    const answers = await Promise.all(nodes.map(ask));
    return nodes.filter((_, i) => !answers[i]).map(node => node.id);
  }
}

async function stage(lab, page, t) {
  /** All four must say what is expected. With no `said`, `status` must succeed. */
  const expect = async ({ said, header = /nodes serving/, unready = [], reason } = {}) => {
    const status = await lab.run("status");
    assert.equal(status.ok, !said, status.said);
    assert.match(status.said, said ?? /0 without a leader/);
    assert.deepEqual(await lab.lacking("/readyz", /./), unready);
    for (const node of reason ? unready : []) assert.match(await (await lab.get(node, "/readyz")).text(), reason);
    assert.deepEqual(await lab.lacking("/metrics", /^tallydb_ready 1$/m), unready);
    assert.match(await page.locator("#health").innerText(), header);
    assert.equal(await page.locator("#health").getAttribute("class"), said || unready.length ? "pill bad" : "pill good");
    assert.match(await page.locator("#outage").textContent(), said ?? /^$/);
  };
  // A node that was slow is on probation for a minute, and the console is rightly not green meanwhile.
  const mended = () => eventually(async () => {
    await lab.must("status");
    assert.deepEqual(await lab.lacking("/readyz", /./), []);
    assert.ok(await page.locator("#outage").isHidden());
  });
  const hazard = (name, cause, expected, mend) => t.test(name, async () => {
    try {
      await cause();
      await eventually(() => expect(expected));
    } finally {
      await mend();
    }
    await mended();
  });
  const run = (...commands) => () => lab.must(...commands);
  const order = command => eventually(run(command));
  const everyNode = verb => lab.nodes.map(node => `lab ${verb} ${node.id}`);

  await lab.must("lab up --nodes 5 --zones 3 --memory-mib 256");
  await page.goto(`http://${lab.nodes[0].http}/`);
  await eventually(expect);

  await t.test("an overview that is overdue", async () => {
    await page.route("**/console/overview", () => {});
    const header = await page.waitForFunction(() => document.querySelector("main.late") && document.querySelector("#health").className);
    await page.unrouteAll();
    assert.notEqual(await header.jsonValue(), "pill good");
  });
  await hazard("a dead node", run("lab kill 5"),
    { said: /[1-9] with a silent replica/, header: /^1 of 5 nodes: silent/, unready: [5] }, run("lab start 5"));
  await hazard("a broken link", run("lab cut 2 3"),
    { said: /link between nodes 2 and 3 is broken/, header: /cut from/ }, run("lab heal"));
  await hazard("a hung disk", run("lab disk 4 --delay 10s"),
    { said: /disk of node 4 hangs/, header: /^1 of 5 nodes: hung disk/, unready: [4] }, run("lab disk 4"));
  await hazard("a clock that is too uncertain", run("lab clock --node 3 --uncertainty 700ms"),
    { said: /Node 3's clock is too uncertain/, header: /^1 of 5 nodes: unusable clock/, unready: [3] }, run("lab clock --node 3"));
  await hazard("a wrong clock on the console's node", run("lab clock --node 1 --skew 1h"),
    { said: /Node 1's clock is too uncertain/, header: /^1 of 5 nodes: unusable clock/, unready: [1] }, run("lab clock --node 1"));
  // Any restart makes all four fail for a while, so the reason matters.
  await hazard("a restart on clocks that were set back", run(...everyNode("kill"), "lab clock --skew -1h", ...everyNode("start")),
    { said: /clock/, header: /No overview|clock behind/, unready: [1, 2, 3, 4, 5], reason: /clock has yet to pass/ }, run("lab clock"));

  /** Gives a range these voters, which placement then leaves alone for a minute. */
  const place = (range, wanted) => eventually(async () => {
    const { replicas } = JSON.parse((await lab.run("range list --json")).said).ranges.find(it => it.id === range);
    const [from, to] = [replicas.filter(id => !wanted.includes(id)), wanted.filter(id => !replicas.includes(id))];
    await lab.must(...from.map((id, i) => `range move ${range} --from ${id} --to ${to[i]}`), `range lease ${range} --to 1`);
  });
  const founders = [1, 2, 3, 4, 5];
  await lab.must("lab add --zone 1");
  await mended();
  for (const range of [1, 2]) await place(range, founders);
  await hazard("a new node that is cut off", run("lab partition 6"), { header: /^1 of 6 nodes: silent/, unready: [6] }, run("lab heal"));
  await hazard("three votes in one zone", () => place(2, [1, 3, 4, 5, 6]),
    { said: /3 of its 5 votes in zone 1/, header: /./ }, () => place(2, founders));

  // So many ranges, from so far away, are slow to arrive.
  for (let account = 1; account <= 60; account++) await order(`range split ${account}`);
  const replaceDisk = async () => {
    await lab.must("lab kill 3", "lab distance 1,2 3 300ms");
    rmSync(`${lab.dir}/data/node3`, { recursive: true });
    await lab.must("lab start 3");
  };
  await hazard("an empty disk", replaceDisk,
    { said: /Node 3 is catching up/, header: /catching up/, unready: [3] }, run("lab distance 1,2 3 0ms"));
}

export async function stageHazards(browser, t) {
  const [lab, page] = [new Lab(), await browser.newPage()];
  page.setDefaultTimeout(PATIENCE);
  try {
    await stage(lab, page, t);
  } finally {
    await page.close();
    await lab.run("lab down");
    rmSync(lab.dir, { recursive: true });
  }
}
