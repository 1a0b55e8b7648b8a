# A repeated REST request changed a view or a schema again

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
  cannot be renamed.
- **Fix:** Such a request is sent once. A call that follows any earlier commit permit only looks for the effect, and the statement ends with
  `COMMIT_OUTCOME_UNKNOWN` if none appears. No copy is then in flight when a creation or replacement is confirmed.
- **The library repeats too:** Its HTTP client repeats a DELETE after any I/O error or status 5xx, and a POST after 503 with `Retry-After`.
  It refuses `rest.client.max-retries=0`, so `UnconditionalRequest` sends these requests through the JDK's client, each on a new connection.
- **Idempotency keys:** The specification has a server replay its 2xx and 4xx responses for a UUIDv7 key, within `idempotency-key-lifetime`.
  One call repeats the same bytes for at most half of that time, and accepts only a success, since 409 can mean "in progress". A key that a
  successor derives was rejected: it knows neither the time of the first use nor whether a stored conflict has used the key up.
- **Renames:** A table at its old name used to prove that the rename had no effect, but a reversal looks the same. Both requests of a rename
  are now sent once. A later call only completes one that has left a temporary name, since just one request can take the table from there.
  It never starts again.
- **The single request:** It could still arrive after later statements. It now has a marker file from before it is sent until its response
  arrives or its effect is seen, and other changes of the name are refused meanwhile. The sender writes its marker, lists the others, and
  passes the fence again, so two requests are never in flight, and a paused leader sends none without a marker that later statements saw.

| Place of the record | Result |
|---|---|
| The cluster's log | Other clusters do not see it, and `up` starts with a new log. |
| A property of the namespace | A schema that does not exist has none, and the update is one more request without a condition. |
| A file in shared storage | Chosen. A REST catalog without `location` needs `rest.request-location`. |

- **What remains:** Other engines see no marker. The drop of a schema counts as arrived once the schema is absent, even if another engine
  dropped it. A request that is really lost, or gets a status 5xx without an effect, blocks its name until an operator deletes the marker;
  a timeout would be a guess.
- **Cost:** A lost request, or a failover between the permit and the request, used to be repeated, and now ends as unknown.
- **Test:** `UnconditionalRequestTest`.
- **Tests of what remains:** `aDelayedCreationDoesNotReviveASchemaThatAnotherEngineHasDropped` and `aLostRequestDoesNotBlockItsName` are expected to
  fail. The second has the inputs of `aDelayedCreationDoesNotReviveADroppedSchema` until the request arrives, so no client passes both.
- **Failed attempt for views:** A replacement was sent to the library's server code with an explicit version ID instead of "the last added", so that another engine's version would take
  that ID first. After one such replacement, the late request kept that engine's text, but still set its own properties, which include the owner. After two, it made the first of them current
  again. `aDelayedReplacementDoesNotOverwriteTheViewOfAnotherEngine` is expected to fail.
- **Proof for schemas:** The request has only a name and properties. After another engine has created and dropped the name, the server is in the state in which the request was meant to
  succeed, so it must accept it in both. Once it is sent, no client can recall it, and other engines ask nobody but the server.
