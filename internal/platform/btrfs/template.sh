#!/bin/sh
# Writes template.gz: the start of an empty Btrfs, which is all zeros from there on. The committed one is from btrfs-progs 6.2.
# Each system call reserves whole nodes, and smaller ones hold no link target of 4,095 bytes.
set -eu
image=$(mktemp)
trap 'rm "$image"' EXIT
truncate --size=48M "$image"
mkfs.btrfs --quiet --nodiscard --sectorsize 4096 --nodesize 8192 --metadata single --data single "$image" >/dev/null
cmp --ignore-initial=6M:0 --bytes=42M "$image" /dev/zero
head --bytes=6M "$image" | gzip --best --no-name >"$(dirname "$0")/template.gz"
