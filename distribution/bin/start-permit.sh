# shellcheck shell=bash
# Sourced by the launch script. Limits how many workers of one machine start at a time, so that the first ones load their
# replicas early instead of all late. The leader's load budget cannot do this: it does not know these workers yet.

# acquire_start_permit DIRECTORY PERMIT_COUNT TIMEOUT_SECONDS: locks a file in DIRECTORY on descriptor 9, until that is
# closed. Fails after the timeout, because a paused worker keeps its permit, and if another user could hold the permits.
acquire_start_permit() {
  local directory=$1 permit_count=$2 timeout_seconds=$3 start_count
  [[ -e $directory ]] || mkdir --mode 700 "$directory"
  [[ $(stat --format %A%u "$directory") == "drwx------$EUID" ]] || return 1
  # The file offset after an append is an atomic counter, which assigns the permits in rotation.
  { echo >&9 && read -r _ start_count </proc/self/fdinfo/9; } 9>>"$directory/start-count" || return 1
  exec 9>"$directory/start-permit-$((start_count % permit_count))" && flock --timeout "$timeout_seconds" 9
}
