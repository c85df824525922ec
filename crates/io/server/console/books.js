// An account's statement, and an audit. Both use the public API, so the token's role applies.

import { call } from "./api.js";
import { $, accountLink, el, figures, spelledOut, table } from "./dom.js";
import { count, digits, millis, moment, money, parseMoment } from "./format.js";

const PAGE = 25;
/** What the page calls the API's fields. */
const FIELDS = { at: "The moment", through: "The moment" };
const BY_CODE = {
  forbidden: "This token may not see that. Either its role does not allow it, or it is confined to other accounts.",
  overloaded: "The cluster is too busy. Try again in a moment.",
  unavailable: "The part of the cluster that has the answer cannot be reached. Try again, or see the Cluster page.",
  clock_uncertain: "The cluster's clocks are too uncertain for an answer. Try again, or see the Cluster page.",
};

/** An error in the page's own words, where the API's are meant for programmers. */
function problem({ code, field, message }) {
  const text = field in FIELDS ? FIELDS[field] + message.slice(field.length + 1) : BY_CODE[code] ?? message;
  return el("p.problem", { role: "alert" }, text);
}

const asOf = when => (/^(now)?$/i.test(when) ? {} : { at: parseMoment(when) });

/** Ties a view's form to the address, so that every answer has a link. Returns how to open one. */
function view(name, fields, answer) {
  const [form, output] = [$(`#view-${name} form`), $(`#view-${name} .answer`)];
  let pending;
  async function open(...question) {
    if (!question[0]) return form[fields[0]].focus();
    const texts = fields.map((_, i) => (question[i] === "now" ? "" : question[i] ?? ""));
    fields.forEach((field, i) => (form[field].value = texts[i]));
    if (pending?.texts.every((text, i) => text === texts[i])) return;
    output.replaceChildren(el("p.muted", "Asking…"));
    const asked = (pending = { texts });
    const parts = await answer(...texts).catch(error => [problem(error)]);
    if (asked !== pending) return;
    pending = null;
    output.replaceChildren(...parts);
  }
  // The second click of a double click asks nothing.
  form.onclick = event => event.detail < 2 || !event.target.matches("button");
  form.onsubmit = event => {
    event.preventDefault();
    const question = fields.map(field => form[field].value.trim() || "now");
    history.pushState(null, "", `#${[name, ...question.map(encodeURIComponent)].join("/")}`);
    open(...question);
  };
  return open;
}

export const openStatement = view("statement", ["account", "at"], async (typed, when) => {
  const id = digits(typed);
  if (!/^\d+$/.test(id) || BigInt(id) >> 64n) throw new Error("Give an account's number, such as 100.");
  const path = `v1/accounts/${id}`;
  const account = await call("GET", `${path}?${new URLSearchParams(asOf(when))}`);
  const { balance, available, credit_limit = "0", allow_negative, currency, state, timestamp } = account;
  const isOpen = state === "open";
  const summary = figures([
    ["Currency", currency],
    ["Balance, in minor units", money(balance)],
    [isOpen ? "Available" : "Available if it were open", money(available)],
    ["Credit limit", allow_negative ? "Unlimited" : money(credit_limit)],
    ["As of, in UTC", moment(timestamp).slice(0, 23)],
  ]);
  const card = el("div.card.scrolls");
  const rows = [];
  async function load(cursor = "") {
    // Ending at the balance's timestamp makes the first entry agree with it.
    const query = new URLSearchParams({ limit: PAGE, through: timestamp, cursor });
    const { entries, next } = await call("GET", `${path}/entries?${query}`);
    // A page that met only holds is empty, though older entries follow.
    if (!entries.length && next != null) return load(next);
    rows.push(...entries.map(entryRow));
    const onclick = () => {
      older.disabled = true;
      $(".problem", card)?.remove();
      load(next).catch(error => {
        older.disabled = false;
        older.before(problem(error));
      });
    };
    const older = el("button", { onclick, hidden: !next }, "Older entries");
    const headings = ["Committed, in UTC", "Transfer", "Payer", "#Amount", "#Balance"];
    card.replaceChildren(rows.length ? table(headings, rows) : el("p.muted", "No entries yet."), older);
  }
  await load();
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

export const openAudit = view("audit", ["at"], async when => {
  const tenant = await call("GET", "console/tenant");
  const [body, began] = [asOf(when), performance.now()];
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
  button.onclick = async ({ detail }) => {
    if (detail > 1) return;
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
