# shellcheck shell=bash
# Reads a layout file, whose lines are "ROLE HOST [THREADS [PARTICIPANT_THREADS]]"; see
# docs/multi-host.md. Sourced by the other scripts, so that all derive the same node names.

exit_with_error() {
  echo "$(basename "$0"): $*" >&2
  exit 2
}

# Fills the arrays below with one element for each line of the file $1.
read_layout() {
  roles=() hosts=() thread_counts=() participant_thread_counts=() node_names=()
  declare -gA role_counts=([replica]=0 [ingress]=0 [gateway]=0 [root]=0 [inner]=0 [edge]=0
    [participant]=0 [coordinator]=0)
  local role host thread_count participant_thread_count node_name relay_count=0
  [ -r "$1" ] || exit_with_error "cannot read the layout file $1"
  while read -r role host thread_count participant_thread_count || [ -n "$role" ]; do
    [[ -z $role || $role == \#* ]] && continue
    [[ -v role_counts[$role] && -n $host ]] ||
      exit_with_error "$1: expected ROLE HOST with a role among ${!role_counts[*]}, but got '$role $host'"
    [[ "${thread_count:=1} ${participant_thread_count:=1}" =~ ^[1-9][0-9]*\ [1-9][0-9]*$ ]] ||
      exit_with_error "$1: expected positive thread counts, but got '$thread_count $participant_thread_count'"
    role_counts[$role]=$((role_counts[$role] + 1))
    case $role in
      root | inner | edge) node_name=relay-$((++relay_count)) ;;
      *) node_name=$role-${role_counts[$role]} ;;
    esac
    roles+=("$role") hosts+=("$host") node_names+=("$node_name")
    thread_counts+=("$thread_count") participant_thread_counts+=("$participant_thread_count")
  done <"$1"
  ((role_counts[coordinator] == 1)) ||
    exit_with_error "$1: expected 1 coordinator, but got ${role_counts[coordinator]}"
  for role in ingress gateway edge; do
    ((role_counts[$role] > 0)) || exit_with_error "$1: expected at least 1 $role, but got 0"
  done
}

# Prints the elements of the array named $1 whose role matches the regular expression $2.
select_by_role() {
  local -n values=$1
  local index
  for index in "${!roles[@]}"; do
    if [[ ${roles[index]} =~ ^($2)$ ]]; then echo "${values[index]}"; fi
  done
}
