# The test of a deleted expiry checkpoint raced the unmount attempt

- **Found by** a model that repeated the test on four loaded cores.
- **Symptom.** `TestExpiryDoesNotRelyOnADeletedCheckpoint` took between 6 and 142 s, and its set-up has a timeout of two minutes. No run failed.
- **Cause.** The set-up must renew the mount while the expiry's checkpoint waits for paused storage. Under load the renewal arrived during the preceding unmount attempt. It then blocked for 13 to 21 s, until the checkpoint had failed, and the set-up started again.
- **Fix.** The set-up waits until a renewal no longer blocks, which shows that the unmount attempt has ended. 60 runs took at most 16 s each. The assertions are unchanged.
- **Cost.** None.
