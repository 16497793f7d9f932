# A removed storage node's name cannot be used again

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A replacement gets the name of a removed node, as the last release allowed.
- **Cause:** `cluster remove` revokes the name, so that the removed node loses its access.
- **Suggested fix:** Revoke the node ID or the certificate, not the name.
- **Test:** None. The documents and their tests state this behavior.
