# shellcheck shell=bash
# Sourced by the launch scripts. Exports JAVA_HOME as a Java 25 or later installation, or exits with instructions.

# find_jdk PROGRAM: PROGRAM is the one that the installation must have, java or javac.
find_jdk() {
  local candidate line program_on_path
  for candidate in "${JAVA_HOME:-}" on-path /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ $candidate == on-path ]] && program_on_path=$(command -v "$1"); then
      candidate=$(readlink -f "$program_on_path")
      candidate=${candidate%/bin/*}
    fi
    [[ -x $candidate/bin/$1 && -r $candidate/release ]] || continue
    while read -r line; do
      if [[ $line =~ ^JAVA_VERSION=\"(([0-9]+)[^\"]*) ]] && ((BASH_REMATCH[2] >= 25)); then
        export JAVA_HOME=$candidate
        # shellcheck disable=SC2034 # Read by the scripts that source this file.
        java_version=${BASH_REMATCH[1]}
        return
      fi
    done <"$candidate/release"
  done
  cat >&2 <<'MESSAGE'
modelpool: no JDK 25 found in JAVA_HOME, on PATH or under /usr/lib/jvm. Install one:
  Debian 13, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  Fedora:             sudo dnf install java-25-openjdk-devel
  Any Linux:          unpack Temurin 25 from https://adoptium.net and set JAVA_HOME to it
MESSAGE
  exit 1
}
