# A new line in the password file stalled every user

- **Found by:** An independent tester of the recorded history.
- **Symptom:** With 700 users on a gateway with 2 cores, statements took up to 73 s after one user was added.
- **Cause:** Each reload emptied the cache of bcrypt comparisons.
- **Fix:** `PasswordVerifier` keeps the cache across reloads, with the hash in its key.
- **Cost:** None. A restarted gateway still compares each password once.
- **Test:** `PasswordFileTest`.
