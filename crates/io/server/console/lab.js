// A lab's buttons. What is running is kept by the lab, so every node's console agrees about it.

import { call } from "./api.js";
import { $ } from "./dom.js";

/** A button rests for this many milliseconds, while its act starts or ends. A double click must not undo itself. */
const REST = 1500;

const acts = [...document.querySelectorAll("[data-act]")].map(card => {
  const act = { card, name: card.dataset.act, button: $("button", card), running: false, pressed: -Infinity };
  act.button.onclick = () => press(act);
  return act;
});

async function press(act) {
  Object.assign(act, { pressed: performance.now(), problem: null });
  act.button.disabled = true;
  await call(act.running ? "DELETE" : "PUT", `console/acts/${act.name}`).catch(error => {
    act.problem = error.status === 403 ? "Only an admin may do this." : error.message;
  });
  setTimeout(showLab, 250);
}

export async function showLab() {
  $("#lab").hidden = false;
  const programme = await call("GET", "console/acts").catch(() => null);
  for (const act of programme ? acts : []) {
    const { running, note } = programme[act.name];
    const isTraffic = act.name === "traffic";
    act.running = running;
    act.card.classList.toggle("running", running);
    act.button.disabled = (running && !isTraffic) || performance.now() - act.pressed < REST;
    if (isTraffic) act.button.textContent = running ? "Stop" : "Start";
    $("output", act.card).textContent = act.problem ?? note;
    $("output", act.card).classList.toggle("bad", Boolean(act.problem));
  }
}
