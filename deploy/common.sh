# shellcheck shell=bash
# Shared by the scripts in this folder, which sits beside bin/ in a checkout and in a release.
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
# shellcheck disable=SC2034
tidewater=$root/bin/tidewater

fail() {
  echo "${0##*/}: $*" >&2
  exit 2
}

# Prints the comment at the top of the calling script.
usage() {
  sed -n '/^# shellcheck/q; s/^# //p' "$0" >&2
  exit 2
}

# setting CONFIG KEY prints a value from a file that write-config made. As in a node, the last line for a key wins.
setting() {
  local value
  value=$(sed -n "s/^$2=//p" "$1" | tail -n 1)
  [[ -n $value ]] || fail "$1 does not set $2"
  echo "$value"
}

# trust_ca CONFIG makes client commands and curl trust the cluster's authority, if the file names one.
trust_ca() {
  grep -q '^tls\.ca_file=' "$1" || return 0
  TIDEWATER_CA_FILE=$(setting "$1" tls.ca_file)
  export TIDEWATER_CA_FILE CURL_CA_BUNDLE=$TIDEWATER_CA_FILE
}

# Runs curl with a bearer token, which stays off the command line, where other users could read it.
curl_with_key() {
  curl --silent --show-error --fail --header @<(printf 'Authorization: Bearer %s\n' "$1") "${@:2}"
}
