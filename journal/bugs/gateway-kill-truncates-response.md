# The kill of a gateway without HAProxy truncates a response

**Still open.**

- **Found by:** The project's own promise check.
- **Symptom:** The Python client fails on the incomplete body of a page.
- **Cause:** It repeats a request after a refused connection or status 502 to 504, but not after a body that ends early.
- **Why no fix exists:** Some process must end the client's TCP connection, and a page exceeds what the kernel takes in one write. If that process or its machine dies in between, no other
  can continue the stream, and only the client can ask again. `deploy/haproxy.cfg`, or a [relay in the supervisor](../strict-checks-restored.md), only makes that process a simpler one.
  The brief's promise holds: the repeated request would reach its cluster and return the same rows.
- **Test:** `TruncatedResponseIT.pythonClientSurvivesATruncatedPageWithoutHaproxy`, an expected failure.
