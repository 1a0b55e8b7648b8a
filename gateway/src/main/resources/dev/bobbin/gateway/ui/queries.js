import { fetchJson, refreshPeriodically } from "./api.js";
import {
  createBadge,
  createElement,
  createQueryLink,
  createResumeNotice,
  createShortText,
  createSqlPreview,
  createTable,
  getElement,
  setPageTitle,
  setText,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDuration, formatState, formatTime, formatWaitReason, hasEnded } from "./format.js";

const PAGE_SIZE = 100;

const parameters = new URLSearchParams(location.search);
for (const field of getElement("filter").querySelectorAll("input, select")) {
  const input = /** @type {HTMLInputElement} */ (field);
  input.value = parameters.get(input.name) ?? "";
}

const filterValues = ["text", "user", "cluster", "state"].flatMap((name) => parameters.get(name) || []);
if (filterValues.length > 0) setPageTitle(`${filterValues.join(", ")} · Queries`);

if (parameters.has("endedFrom") && parameters.has("endedBefore")) {
  const [from, to] = ["endedFrom", "endedBefore"].map((name) => formatTime(Number(parameters.get(name))));
  setText("period", `Only the queries that ended from ${from} to ${to}. A new search covers all times.`);
}

/** @param {SearchEntry} query */
function createOutcome(query) {
  if (query.latestRun) return createResumeNotice(query.latestRun.queryId, formatState(query.latestRun));
  if (hasEnded(query)) return formatState(query) === "FAILED" ? createShortText(query.errorName ?? "") : "";
  const reason = formatWaitReason(query);
  return reason
    ? createElement("span", { className: "reason" }, reason)
    : createElement("progress", { value: query.progress });
}

/** @param {SearchEntry[]} queries */
function createQueryTable(queries) {
  return createTable(
    queries,
    {
      Query: (query) => createQueryLink(query.queryId),
      State: (query) => createBadge(formatState(query)),
      "": createOutcome,
      User: (query) => createShortText(query.user),
      Created: (query) => formatTime(query.createdEpochMillis),
      Elapsed: (query) => formatDuration(query.elapsedMillis),
      Tasks: (query) => formatCount(query.taskCount),
      Failures: (query) => formatCount(query.failedAttemptCount),
      SQL: (query) => createSqlPreview(query.sql),
    },
    (query) => query.queryId,
  );
}

refreshPeriodically(async () => {
  const excludeCanceled = parameters.get("state")?.toUpperCase() === "FAILED";
  /** @type {SearchEntry[]} */
  const queries = await fetchJson(`/queries?limit=${PAGE_SIZE}&excludeCanceled=${excludeCanceled}&${parameters}`);
  updateChildren(getElement("queries"), queries.length > 0 ? createQueryTable(queries) : "No query matches.");
  const olderLink = getElement("older");
  olderLink.hidden = queries.length < PAGE_SIZE;
  if (!olderLink.hidden) {
    const olderParameters = new URLSearchParams(parameters);
    olderParameters.set("before", String(queries[PAGE_SIZE - 1].createdEpochMillis));
    olderParameters.set("beforeId", queries[PAGE_SIZE - 1].queryId);
    olderLink.setAttribute("href", `?${olderParameters}`);
  }
  return true;
});
