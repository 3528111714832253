import { fetchJson, formatQuery } from "./api.js";
import {
  createBadge, createElement, createLink, createModelLink, createNote, createSearchInput,
  formatCount, formatMebibytes, formatNumber, sumValues, updateChildren,
} from "./dom.js";

/** The most for which the admin API returns replicas. */
const CARD_COUNT = 48;
const MAX_ZONE_COUNT = 12;
const SEVERITIES_BY_STATE = { live: "good", cordoned: "neutral", impaired: "warning", suspect: "warning", lost: "bad" };
const COLLATOR = new Intl.Collator("en", { numeric: true });

export function createWorkersPage(parameters, refreshPage) {
  let selectedId = parameters.get("id");
  const search = createSearchInput("Search by id or zone", selectedId ?? "", () => {
    selectedId = null;
    refreshPage();
  });
  const map = createElement("section.card.map");
  const cards = createElement("div");
  let shownIds = selectedId ? [selectedId] : [];

  function selectWorkers(workers) {
    const text = search.value.trim();
    return workers
      .filter((worker) => (selectedId ? worker.id === selectedId : worker.id.includes(text) || worker.zone.includes(text)))
      .sort((first, second) => (first.state === "live") - (second.state === "live"));
  }

  async function fetchWorkers() {
    const reply = await fetchJson(["utilization"], { replicas_of: shownIds.join(",") });
    reply.workers.sort((first, second) => COLLATOR.compare(first.id, second.id));
    shownIds = selectWorkers(reply.workers).slice(0, CARD_COUNT).map((worker) => worker.id);
    return reply;
  }

  return {
    elements: [createElement("h1", "Workers", search), createNote("Each square is a worker. A stronger blue is busier, amber is impaired or silent, red is lost, and gray is cordoned."), map, cards],
    async fetchData() {
      const reply = await fetchWorkers();
      return shownIds.every((id) => Object.hasOwn(reply.replicas_by_worker, id)) ? reply : fetchWorkers();
    },
    showData({ workers, replicas_by_worker: replicasByWorker }) {
      updateMap(map, workers);
      const selected = selectWorkers(workers);
      const replicas = new Map(Object.entries(replicasByWorker));
      // The selection may have changed since the request.
      const shown = selectWorkers(workers.filter((worker) => replicas.has(worker.id)));
      updateChildren(
        cards,
        createNote(
          `${formatNumber(shown.length)} of ${formatCount(selected.length, "worker")}. Replicas are `,
          ["pinned", "elastic", "standby"].map((name) => createElement(`span.replica.${name}`, name)),
          createElement("span.replica.elastic.unready", "not ready"),
        ),
        createElement("div.workers", shown.map((worker) => createWorkerCard(worker, replicas.get(worker.id)))),
      );
    },
  };
}

/** Reuses the elements, because there can be thousands. */
function updateMap(map, workers) {
  const zones = Map.groupBy(workers, (worker) => worker.zone);
  const groups = zones.size > MAX_ZONE_COUNT ? [["", workers]] : [...zones].sort(([first], [second]) => COLLATOR.compare(first, second));
  resizeChildren(map, groups.length, () => createElement("div", createElement("h2"), createElement("div.cells")));
  groups.forEach(([zone, members], groupIndex) => {
    const [heading, cells] = map.children[groupIndex].children;
    const sumSlots = (read) => formatNumber(sumValues(members.map(read)));
    updateChildren(heading, zone || "All workers", createElement(
      "small",
      `${formatCount(members.length, "worker")}; ${sumSlots((worker) => worker.busy_slots ?? 0)} of ${sumSlots((worker) => (worker.state === "live" ? worker.slots : 0))} live slots are busy`,
    ));
    resizeChildren(cells, members.length, () => Object.assign(createElement("a"), { tabIndex: -1 }));
    [...cells.children].forEach((cell, index) => {
      const worker = members[index];
      const busyFraction = (worker.busy_slots ?? 0) / worker.slots;
      const title = `${worker.id}: ${worker.state}, ${Math.round(100 * busyFraction)}% busy`;
      if (cell.title !== title) {
        cell.title = title;
        cell.href = `#/workers${formatQuery({ id: worker.id })}`;
        cell.className = worker.state === "live" ? `busy-${Math.round(4 * busyFraction)}` : SEVERITIES_BY_STATE[worker.state];
      }
    });
  });
}

function resizeChildren(parent, count, createChild) {
  [...parent.children].slice(count).forEach((child) => child.remove());
  parent.append(...Array.from({ length: count - parent.childElementCount }, createChild));
}

function createWorkerCard(worker, replicas) {
  const createBar = (name, slots) => createElement(`div.slots.${name}`, Array.from({ length: worker.slots }, (_, index) => {
    const slot = createElement("span");
    slot.style.setProperty("--filled", `${Math.round(100 * Math.min(1, Math.max(0, slots - index)))}%`);
    return slot;
  }));
  const createReplica = (replica) => Object.assign(
    createElement(`span.replica.${replica.replica_class}${replica.state === "ready" ? "" : ".unready"}`, createModelLink(replica.model)),
    { title: `${replica.replica_class}, ${replica.state}` },
  );
  return createElement(
    "section.card",
    createElement(
      "h2",
      worker.id,
      createBadge(worker.state, SEVERITIES_BY_STATE[worker.state]),
      createElement("small", worker.zone, " ", createLink(`events${formatQuery({ worker: worker.id })}`, "events")),
    ),
    createBar("busy", worker.busy_slots ?? 0),
    createBar("reserved", worker.reserved_slots),
    createNote(`${formatNumber(worker.busy_slots)} of ${worker.slots} slots busy, `, createElement("span.warning", `${formatNumber(worker.reserved_slots)} reserved`)),
    createNote(`${formatMebibytes(worker.used_memory_bytes)} of ${formatMebibytes(worker.memory_bytes)}`),
    replicas.map(createReplica),
    worker.replica_count > replicas.length && createElement("span.note", `and ${worker.replica_count - replicas.length} more`),
  );
}
