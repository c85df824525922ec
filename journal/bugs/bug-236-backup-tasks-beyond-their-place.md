# Bug 236: a node's backup tasks went beyond what their caller may see

**Status.** Fixed, but for a race. No release had it.

**How it showed.** By reading `Host::run` as an auditor who writes its own calls. There were three gaps.

- Only the place was resolved, and not the names within it. Whoever could write to the directory could leave a symbolic link there, and have a node
  make a hard link to a file outside `backup_places`, or write a part outside them.
- Only tasks that write looked for the claim. With a token alone, the errors of a survey told whether a file was there, its size, and whether it had a guessed SHA-256.
  A lab's nodes allow every directory.
- A node passed on the whole body of a store's refusal. Amazon's can quote the key id and the session token.

**Fix.** A task's folder and its part must resolve to an allowed place. A backup's tasks that read files need the claim too. Of a store's XML, the caller gets only the code.

**What is left.** A link that is made between the check and the use is still followed. Closing that needs `openat2`, and so our own code in place of the library's.
Let only the nodes' user and the command's write to the directory.

**Cost.** One `HEAD` for each part that is read back.

**Tests.** The three in `crates/io/backup/src/host/tests.rs`, which each failed first. The store's refusal there is written by hand.
