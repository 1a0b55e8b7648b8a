# The order of files decided whether integer, real and double columns were merged

- **Found by:** A reading of the code gave the lead; the developer of the file connectors reproduced it.
- **Symptom:** Integer, real and double files were refused in that order, but read with the double first.
- **Cause:** An integer and a real had no common type.
- **Fix:** It is `double`.
- **Cost:** None.
- **Test:** `FilesCatalogTest`.
