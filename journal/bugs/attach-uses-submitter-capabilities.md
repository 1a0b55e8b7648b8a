# `attach_query` described types for the submitter's client

- **Found by:** A review of the code, as a lead that nobody had run.
- **Symptom:** A JDBC client that attached to a query of a client without `PARAMETRIC_DATETIME` got `timestamp` columns without their precision. The rows themselves never depended on capabilities.
- **Cause:** Columns were encoded from the logged session.
- **Fix:** The URLs of an attached client carry its own capability.
- **Cost:** The URLs of an attached client changed.
- **Test:** `UnattendedQueryIT.anAttachedClientGetsTheTypesOfItsOwnCapabilities`.
