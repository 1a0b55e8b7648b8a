# `down` in a copy of a state directory stopped the original

- **Found by:** an independent tester of the command line.
- **Symptom:** `down --state-dir COPY` killed every process of the deployment that was copied.
- **Cause:** The copied `pid` and `start-time` files did not name their directory.
- **Fix:** Each process's directory records its inode, which a copy does not share and a rename keeps. A deployment that an earlier release
  started has no such file, and is trusted as before.
- **Cost:** None.
- **Test:** `ManagedProcessTest.copyOfTheDirectoryDoesNotNameTheProcess`.
