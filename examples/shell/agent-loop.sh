#!/bin/sh
# Runs three agents at once, each in a bubblewrap sandbox without network, that share their memory while they work.
#
# Usage: agent-loop.sh WORKSPACE
#
# `snapws run` gives each agent a mount, a mount socket and a cgroup, and commits its remaining work when it exits.
# Creating a cgroup takes root or a delegated one, as from: systemd-run --user --scope -p Delegate=yes agent-loop.sh WORKSPACE
set -eu

run_agent() {
	name=$1
	mkdir -p memory work
	for step in 1 2 3; do
		# Bring in what the others have learned. The working directory and the unfinished work stay.
		retry snapws rebase . --live
		known=$(cat memory/notes.jsonl 2>/dev/null | wc -l)

		# A real agent calls its model and its tools here.
		echo "step $step saw $known notes" >>"work/$name.txt"

		# Publish the memory alone. --merge union unites concurrent appends.
		echo "{\"agent\": \"$name\", \"step\": $step}" >>memory/notes.jsonl
		retry snapws commit . --path memory --merge union -m "$name: step $step"
	done
	# bubblewrap kills what is left in the sandbox when this exits, and half-done work would then be committed.
	while kill -0 -1 2>/dev/null; do sleep 0.05; done
}

# retry repeats a call after exit 75 (busy or unavailable) and 76 (outcome unknown), which never applies it twice.
retry() {
	until "$@" >/dev/null; do
		status=$?
		[ $status = 75 ] || [ $status = 76 ] || exit $status
		sleep 0.2
	done
}

start_sandbox() {
	exec bwrap --unshare-all --die-with-parent --new-session --clearenv --setenv PATH /opt/bin:/usr/bin \
		--ro-bind /usr /usr --symlink usr/bin /bin --symlink usr/lib /lib --symlink usr/lib64 /lib64 --dev /dev --tmpfs /tmp \
		--ro-bind "$(command -v snapws)" /opt/bin/snapws --ro-bind "$0" /opt/bin/agent-loop.sh \
		--bind "$(dirname "$SNAPWS_SOCKET")" /run/snapws --setenv SNAPWS_SOCKET "/run/snapws/$(basename "$SNAPWS_SOCKET")" \
		--bind "$PWD" /workspace --chdir /workspace sh /opt/bin/agent-loop.sh --agent "$1"
}

supervise() {
	processes=
	for name in ada ben cy; do
		snapws run "$1" --label "agent=$name" -- sh "$(realpath "$0")" --sandbox "$name" &
		processes="$processes $!"
	done
	for process in $processes; do
		wait "$process"
	done
	snapws cat "$1" memory/notes.jsonl
}

case ${1:?usage: agent-loop.sh WORKSPACE} in
--agent) run_agent "$2" ;;
--sandbox) start_sandbox "$2" ;;
*) supervise "$1" ;;
esac
