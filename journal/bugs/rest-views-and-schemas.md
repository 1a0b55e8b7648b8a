# A delayed or repeated REST request changes a view or a schema again (open)

- **Found by:** the project's own review, which had recorded it as a limit.
- **Symptom:** A request that arrives after its statement was repeated overwrites a later replacement of a view, or revives a dropped
  view or schema. The same holds for the drop of a schema that was created again and is still empty. If the response to the creation of a
  view or a schema is lost, and another client drops it before Bobbin looks, Bobbin creates it again. A rename that another client
  reverses in that time is repeated too.
- **Cause:** The protocol has no condition for these requests.

| Request | Its only condition |
|---|---|
| Replace a view | `assert-view-uuid`, the only requirement for views. No update changes a UUID. |
| Create a view or a schema | The name is free. |
| Drop a schema | It is empty. |
| Rename | The source exists and the target is free. |

- **Considered:** A view with a new UUID for each replacement would fail the delayed request, but needs a drop and a rename, between which
  the view is missing, and loses its grants. Adding a version and then selecting it by ID still lets the second request arrive late. A view
  could be created under a temporary name, but would then need the right to rename and get a location derived from that name, and a schema
  cannot be renamed. Reporting every creation without a trace as unknown would fail each one whose request was merely lost. The optional
  `Idempotency-Key` header deduplicates one request only on a server that implements it.
- **Why no fix is possible:** After a creation and a drop, the server is in the state that it had before both. It must accept the
  creation in that state, and a delayed copy is the same request, which no client can recall. A leader that is paused after its last check
  is such a delay. Likewise, a successor reads the same catalog whether the request was lost, or applied and then undone, and must repeat
  it in the first case. A replacement names only the view's UUID, which a later replacement keeps.
- **Effect:** No table, row or file is lost. An overwritten view keeps the later text in its version history.
- **Cost:** None, since nothing changed.
- **Test:** `RestProtocolLimitTest`, marked as expected to fail.
