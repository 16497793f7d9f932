# A purge overlooks files that an unmount kept

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A copy mount has old or unreadable entries of another user than its owner. `unmount` keeps them, and only logs that.
- **Cause:** The executor deletes only what the owner may, and then drops the mount's record (Q4, Q5).
- **Suggested fix:** Return the kept path, and list it in `remaining` until it is gone.
- **Test:** None. The tester's own case is fixed, and this remainder is known from the code.
