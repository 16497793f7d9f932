# The documented container lacked three more capabilities

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After two restarts a healthy mount was `base_damaged`. One run's 140,000 renames refused another's commit. A mount for root with another group was `internal`.
- **Cause:** `open_by_handle_at`, which the first two need, takes `CAP_DAC_READ_SEARCH`. Mapping the host's user 0 takes `CAP_SETFCAP`, and entering a caller's mount namespace `CAP_SYS_CHROOT`.
- **Fix:** The container has them, and `doctor` names each that is missing. The overlay backend does not start without `CAP_DAC_READ_SEARCH`, because its lack shows only much later.
- **Cost:** An upgrade needs the new `podman run` command.
- **Test:** `TestContainerGrantsEveryCapabilityThatTheExecutorUses`, `TestDoctorNamesMissingCapabilities` and `TestRunsWithTheCapabilitiesOfTheContainer`.
