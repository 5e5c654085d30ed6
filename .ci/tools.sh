# Shared by the CI scripts, which source it from the repository's root.
# shellcheck shell=bash

tools_directory=${XDG_CACHE_HOME:-$HOME/.cache}/huddle-ci

# Installs the Debian packages in $@ unless all of them are installed.
install_debian_packages() {
  if [[ $(dpkg-query --show --showformat '${db:Status-Status}\n' "$@" 2>&1 | sort -u) != installed ]]; then
    # apt-get fails if another check is running it.
    flock .ci/tools.sh apt-get update -qq
    DEBIAN_FRONTEND=noninteractive flock .ci/tools.sh apt-get install -y -qq --no-install-recommends "$@"
  fi
}

# Installs the conda-forge packages in ${@:2} under $tools_directory/$1 unless exactly those are installed there, and
# puts their programs first on PATH.
install_conda_packages() {
  local prefix=$tools_directory/$1
  shift
  if ! grep -qsxF "$*" "$prefix/installed"; then
    rm -rf "$prefix"
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "$@"
    echo "$*" >"$prefix/installed"
  fi
  PATH=$prefix/bin:$PATH
}

# Runs the Cargo command in $@ with the profile from unoptimized.toml. It yields the cores to the tests on real
# processes, which would otherwise meet the nodes' timeouts.
run_cargo_unoptimized() {
  nice -n 19 cargo "$@" --config .ci/unoptimized.toml --profile unoptimized
}

# Runs the command line $2, and prints its duration. Unless it equals $1, it is the prefix of each line of its output.
# A failure is also recorded in $FAILURE_DIRECTORY.
run_with_prefix() {
  local start_s=$SECONDS prefix='' status log_path
  log_path=$(mktemp)
  [[ $1 == "$2" ]] || prefix="[${2#nice -n 19 }] "
  bash -c "$2" 2>&1 | tee "$log_path" | sed --unbuffered "s|^|$prefix|"
  status=${PIPESTATUS[0]}
  echo "$2 exited with status $status after $((SECONDS - start_s)) s"
  if ((status != 0)) && [[ -v FAILURE_DIRECTORY ]]; then
    { echo "--- $2" && grep -aE '\.\.\. FAILED$' "$log_path"; tail -n 40 "$log_path"; } >>"$FAILURE_DIRECTORY/output"
    echo "FAILED: $2 (status $status)" >>"$FAILURE_DIRECTORY/names"
  fi
  rm "$log_path"
  ((status == 0))
}

# Runs the command lines in $@ at the same time, waits for all of them, and fails if one has failed. Only the output of
# $1 has no prefix.
run_concurrently() {
  export -f run_with_prefix
  printf '%s\0' "$@" | xargs --null --max-args=1 --max-procs=0 bash -c 'run_with_prefix "$@"' bash "$1"
}
