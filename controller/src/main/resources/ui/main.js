// Signs in, selects the page from the URL's fragment, and refreshes it.
//
// A page is {elements, fetchData(rangeSeconds), showData(data, rangeSeconds), panels?, destroy?()}. A panel is
// {element, createContent()}, and is refreshed by itself.

import { ApiError, hasToken, removeToken, setToken } from "./api.js";
import { createNote, formatTime, updateChildren } from "./dom.js";
import { createEventsPage, createHistoryPage } from "./events-page.js";
import { createModelPage } from "./model-page.js";
import { createModelsPage } from "./models-page.js";
import { createPoolPage } from "./pool-page.js";
import { createWorkersPage } from "./workers-page.js";

const REFRESH_MILLIS = 2500;
const PANEL_REFRESH_MILLIS = 5000;
const PAGE_FACTORIES = new Map([
  ["pool", createPoolPage],
  ["models", createModelsPage],
  ["workers", createWorkersPage],
  ["events", createEventsPage],
  ["history", createHistoryPage],
]);

const findElement = (selector) => document.querySelector(selector);

/** Runs a task periodically while the tab is visible, and never twice at a time. */
class Poller {
  #task;
  #periodMillis;
  #timer;
  #running = false;
  #requested = false;
  stopped = false;

  constructor(periodMillis, task) {
    this.#periodMillis = periodMillis;
    this.#task = task;
  }

  async runTask() {
    clearTimeout(this.#timer);
    this.#requested = this.#running;
    if (this.#running || this.stopped || document.hidden) {
      return;
    }
    this.#running = true;
    await this.#task(this);
    this.#running = false;
    this.#timer = setTimeout(() => this.runTask(), this.#requested ? 0 : this.#periodMillis);
  }
}

let currentPage;
let pollers = [];

const refreshPage = () => pollers.forEach((poller) => poller.runTask());

function showError(message) {
  Object.assign(findElement("#error"), { textContent: message, hidden: !message });
  findElement("main").classList.toggle("stale", Boolean(message));
}

async function updatePage(page, poller) {
  const rangeSeconds = Number(findElement("#range").value);
  try {
    const data = await page.fetchData(rangeSeconds);
    if (!poller.stopped) {
      page.showData(data, rangeSeconds);
      showError("");
      findElement("#updated").textContent = `Updated at ${formatTime(Date.now())}`;
    }
  } catch (error) {
    if (poller.stopped) {
      return;
    }
    if (error.status === 401) {
      signOut();
    }
    showError(error instanceof ApiError ? `The controller answered: ${error.message}` : `The page could not be updated: ${error.message}`);
  }
}

async function updatePanel({ element, createContent }) {
  updateChildren(element, await createContent().catch((error) => createNote(`Not available: ${error.message}`)));
}

function openPage() {
  pollers.forEach((poller) => (poller.stopped = true));
  currentPage?.destroy?.();
  currentPage = undefined;
  showError("");
  findElement("main").replaceChildren();
  findElement("nav").hidden = !hasToken();
  findElement("#sign-in").hidden = hasToken();
  if (!hasToken()) {
    findElement("#token").focus();
    return;
  }
  const [, requested, encodedName = "", query] = location.hash.match(/^#\/(\w+)(?:\/([^?]*))?(?:\?(.*))?$/) ?? [];
  const section = PAGE_FACTORIES.has(requested) ? requested : "pool";
  // Unlike decodeURIComponent, this accepts a malformed escape.
  const modelName = section === "models" && new URLSearchParams(`name=${encodedName}`).get("name");
  const page = modelName ? createModelPage(modelName) : PAGE_FACTORIES.get(section)(new URLSearchParams(query), refreshPage);
  currentPage = page;
  document.title = `${modelName || section} · modelpool`;
  document.querySelectorAll("nav a").forEach((link) => (link.ariaCurrent = link.hash === `#/${section}` ? "page" : null));
  findElement("main").append(...page.elements);
  findElement("#updated").textContent = "Loading…";
  pollers = [
    new Poller(REFRESH_MILLIS, (poller) => updatePage(page, poller)),
    ...(page.panels ?? []).map((panel) => new Poller(PANEL_REFRESH_MILLIS, () => updatePanel(panel))),
  ];
  refreshPage();
}

function signOut() {
  removeToken();
  openPage();
}

findElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(findElement("#token").value.trim());
  event.target.reset();
  openPage();
});
findElement("#sign-out").addEventListener("click", signOut);
findElement("#range").addEventListener("change", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
window.addEventListener("hashchange", openPage);
openPage();
