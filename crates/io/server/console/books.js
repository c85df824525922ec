// An account's statement, and an audit. Both use the public API, so the token's role applies.

import { call } from "./api.js";
import { $, accountLink, el, figures, spelledOut, table } from "./dom.js";
import { count, millis, moment, money, parseMoment } from "./format.js";

const PAGE = 25;
const problem = error => el("p.problem", { role: "alert" }, error.message);

/** Ties a view's form to the address, so that every answer has a link. Returns how to open one. */
function view(name, field, answer) {
  const [form, output] = [$(`#view-${name} form`), $(`#view-${name} .answer`)];
  let latest;
  async function open(question) {
    if (!question) return form[field].focus();
    form[field].value = question === "now" ? "" : question;
    output.replaceChildren(el("p.muted", "Asking…"));
    const asked = (latest = answer(question).catch(error => [problem(error)]));
    const parts = await asked;
    if (asked === latest) output.replaceChildren(...parts);
  }
  form.onsubmit = event => {
    event.preventDefault();
    const question = form[field].value.trim() || "now";
    history.pushState(null, "", `#${name}/${encodeURIComponent(question)}`);
    open(question);
  };
  return open;
}

export const openStatement = view("statement", "account", async id => {
  const path = `v1/accounts/${encodeURIComponent(id)}`;
  const { balance, available, currency, state, timestamp } = await call("GET", path);
  const isOpen = state === "open";
  const summary = figures([
    ["Currency", currency],
    ["Balance, in minor units", money(balance)],
    [isOpen ? "Available" : "Available if it were open", money(available)],
    ["As of, in UTC", moment(timestamp).slice(0, 23)],
  ]);
  const card = el("div.card.scrolls");
  const rows = [];
  async function load(cursor) {
    const { entries, next } = await call("GET", `${path}/entries?limit=${PAGE}&cursor=${cursor}`);
    // A page that met only holds is empty, though older entries follow.
    if (!entries.length && next) return load(next);
    rows.push(...entries.map(entryRow));
    const onclick = () => {
      older.disabled = true;
      load(next).catch(error => older.replaceWith(problem(error)));
    };
    const older = el("button", { onclick, hidden: !next }, "Older entries");
    const headings = ["Committed, in UTC", "Transfer", "Payer", "#Amount", "#Balance"];
    card.replaceChildren(rows.length ? table(headings, rows) : el("p.muted", "No entries yet."), older);
  }
  // Starting at the balance's timestamp makes the first entry agree with it.
  await load(timestamp);
  return [el("div.card", !isOpen && el("header", el("span.pill.bad", `This account is ${state}`)), summary), card];
});

function entryRow({ timestamp, id, payer, amount, balance }) {
  const shown = money(amount);
  return [
    el("a", { href: `#audit/${timestamp}`, title: "Audit the books at this moment" }, moment(timestamp)),
    el("span.transfer-id", spelledOut(id)),
    accountLink(payer),
    amount.startsWith("-") ? shown : el("span.credit", `+${shown}`),
    money(balance),
  ];
}

/** A tenant's totals need not be zero. */
function verdict(balanced, tenant) {
  if (tenant) return el("span.pill", `What came into accounts ${tenant} from outside`);
  return el(`span.pill.${balanced ? "good" : "bad"}`, balanced ? "The books balance" : "The books do not balance");
}

export const openAudit = view("audit", "at", async when => {
  const tenant = await call("GET", "console/tenant");
  const [body, began] = [/^now$/i.test(when) ? {} : { at: parseMoment(when) }, performance.now()];
  const { timestamp, accounts, totals, balanced } = await call("POST", "v1/audits", { body, patience: 120_000 });
  const sums = Object.entries(totals).map(([currency, total]) => [currency, money(total)]);
  return [el("div.card",
    el("header",
      verdict(balanced, tenant),
      el("span.muted", `at timestamp ${timestamp}`)),
    figures([["Moment, in UTC", moment(timestamp)], ["Accounts", count(accounts)], ["Took", millis(performance.now() - began)]]),
    sums.length > 0 && table(["Currency", "#Sum of all balances, in minor units"], sums))];
});

for (const button of document.querySelectorAll("[data-ago]")) {
  button.onclick = async () => {
    // The browser's clock may be wrong, and so may this node's.
    const overview = await call("GET", "console/overview").catch(error => error);
    if (overview instanceof Error) return $("#view-audit .answer").replaceChildren(problem(overview));
    const then = new Date(overview.at - 1000 * button.dataset.ago);
    button.form.at.value = then.toISOString().slice(0, 19).replace("T", " ");
    button.form.requestSubmit();
  };
}

/** Offers a visitor an account that is in use. */
export function suggestAccount({ ranges, reads_all }) {
  if (!reads_all) return;
  const hint = $("#suggestion");
  const busy = ranges.find(range => range.hottest) ?? ranges.findLast(range => range.load > 0 && range.start > 0);
  if (busy && !hint.hasChildNodes()) hint.append("or try ", accountLink(busy.hottest ?? busy.start));
}
