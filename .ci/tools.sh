# Shared by the CI scripts, which source it from the repository's root.
# shellcheck shell=bash

tools_directory=${XDG_CACHE_HOME:-$HOME/.cache}/huddle-ci

# Installs the Debian packages in $@ unless all of them are installed.
install_debian_packages() {
  if [[ $(dpkg-query --show --showformat '${db:Status-Status}\n' "$@" 2>&1 | sort -u) != installed ]]; then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@"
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

# Runs the Cargo command in $@ with the profile from unoptimized.toml.
run_cargo_unoptimized() {
  cargo "$@" --config .ci/unoptimized.toml --profile unoptimized
}
