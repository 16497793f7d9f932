# Recognizing the repeat of a command

## Problem

Storage records a hash of each operation with its request ID, and refuses the ID with another hash. The hash covers the log entry's bytes, which the leader encodes.
Three times that refused a true repeat of an applied command with exit 1: for [a new field of the envelope](bugs/applied-commit-refused-in-an-upgrade.md),
[a new field of a commit](bugs/applied-commit-exits-1-during-an-upgrade.md), and [a map](bugs/applied-config-is-reported-as-invalid.md).

## Options

| option | result |
| --- | --- |
| The sender encodes once, and the leader forwards those bytes | Released leaders encode again whatever the sender does, so the reported case stays. A pending commit would also have to be stored as bytes. |
| The sender supplies the hash | The envelope has no free number below 10, and released replicas hash the last field from 10 on. |
| Apply hashes a canonical encoding | Replicas of two builds would have to agree on it, which protobuf does not promise. |
| Drop the check | A sender that reused an ID would lose a command silently. |
| **Make the bytes stable, and check only stable ones** | Chosen. |

## Design

- The leader encodes maps in key order.
- A new field must have a higher number than all of the previous release's, since an older leader moves it to the end. `TestNewFieldsOfTheLogFollowThoseOfThePreviousRelease` checks every message of the log.
- A result that was recorded before format version 5 is returned without the comparison. A repeat writes nothing either way, so that needs no version of its own.
- If a leader of an earlier release refuses the repeat, the executor reports `outcome_unknown`, and a later leader resolves it.
