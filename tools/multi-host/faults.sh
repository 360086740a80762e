# shellcheck shell=bash disable=SC2154 # run-with-faults sets the layout, host and cluster_directory.
# Starts this host's nodes, and applies faults to them. Sourced by run-with-faults.

bilbrook=$(dirname "${BASH_SOURCE[0]}")/../../bin/bilbrook
node_roles='replica|ingress|root|inner|edge'

log_event() {
  echo "$(date +%FT%T.%3N) $*"
}

sleep_ms() {
  (($1 <= 0)) || sleep "$(($1 / 1000)).$(printf %03d $(($1 % 1000)))"
}

# Prints the value of the key $2 in the cluster file's table for the node $1.
get_node_setting() {
  sed -n "/^name = \"$1\"/,/^\$/s/^$2 = //p" "$BILBROOK_CONFIG" | tr -d '"'
}

get_data_directory() {
  local directory
  directory=$(get_node_setting "$1" data_directory)
  [[ ${directory:=data/$1} == /* ]] || directory=$cluster_directory/$directory
  echo "$directory"
}

# Prints this host's nodes whose role matches $1.
list_local_nodes() {
  local index
  for index in "${!roles[@]}"; do
    if [[ ${hosts[index]} == "$host" && ${roles[index]} =~ ^($1)$ ]]; then echo "${node_names[index]}"; fi
  done
}

# Prints the node's process id, or fails if it is not running. After a reboot, the file is stale.
get_process_id() {
  local process_id
  process_id=$(cat "$cluster_directory/logs/$1.pid" 2>/dev/null) &&
    tr '\0' ' ' 2>/dev/null <"/proc/$process_id/cmdline" | grep -q " node --name $1 \$" &&
    echo "$process_id"
}

signal_nodes() {
  local signal=$1 node process_id
  shift
  for node in "$@"; do
    if process_id=$(get_process_id "$node"); then kill "-$signal" "$process_id" || true; fi
  done
}

stop_nodes() {
  local node
  signal_nodes "$@"
  for node in "${@:2}"; do
    while [ -e "$cluster_directory/logs/$node.pid" ] && kill -0 "$(cat "$cluster_directory/logs/$node.pid")"; do
      sleep 0.02
    done 2>/dev/null
  done
}

start_missing_nodes() {
  local node
  for node in $(list_local_nodes "$1"); do
    get_process_id "$node" >/dev/null && continue
    (
      "$bilbrook" node --name "$node" >>"$cluster_directory/logs/$node.log" 2>&1 &
      echo $! >"$cluster_directory/logs/$node.pid"
      exit_status=0
      wait $! 2>/dev/null || exit_status=$?
      [[ $exit_status =~ ^(0|137|143)$ ]] || log_event "exit: $node with status $exit_status"
    ) &
  done
}

is_leader() {
  local metrics
  metrics=$(curl --silent --noproxy '*' --max-time 1 "http://127.0.0.1:$(($(get_node_setting "$1" base_port) + 1))/metrics") &&
    grep -Eq '^bilbrook_log_leader(\{.*\})? 1(\.0)?$' <<<"$metrics"
}

# Succeeds if every node becomes ready before the schedule's time $1. Disks are damaged only then,
# so that at most a minority is ever stale.
wait_until_ready() {
  local timeout_ms=$(($1 - $(get_elapsed_ms) - 1000))
  ((timeout_ms > 0)) && "$bilbrook" status --wait "${timeout_ms}ms" >/dev/null 2>&1 &&
    (($(get_elapsed_ms) < $1))
}

# With the action "replace", drops all packets to the hosts $2...; with "delete", ends that.
change_routes() {
  local action=$1 peer address
  shift
  for peer in "$@"; do
    read -r address _ < <(getent ahostsv4 "$peer")
    [[ $peer == "$host" || $address == 127.* ]] || ip route "$action" blackhole "$address/32"
  done
}

step_clock() {
  date --set "$1 seconds" >/dev/null
}

# Kills this host's nodes, and undoes what an interrupted fault has left.
reset_host() {
  local node
  for node in $(list_local_nodes "$node_roles"); do
    if get_process_id "$node" >/dev/null; then stop_nodes KILL "$node"; fi
    rm -rf "$(get_data_directory "$node")".{old,filler}
  done
  if [[ $selected_kinds == *partition* ]]; then change_routes delete "${hosts[@]}" 2>/dev/null || true; fi
  if [ -e "$cluster_directory/logs/clock-stepped" ]; then
    rm "$cluster_directory/logs/clock-stepped"
    step_clock -2
  fi
}

# The arguments are the kind, the duration in milliseconds, and one host, or two for a link.
inject_partition() {
  local kind=$1 duration_ms=$2 first=$3 second=${4:-$3} peers=()
  if [ "$host" = "$first" ]; then
    log_event "fault: $kind ${*:3} for $duration_ms ms"
    case $kind in
      partition | partition_outbound) mapfile -t peers < <(printf '%s\n' "${hosts[@]}" | sort -u) ;;
      partition_link) peers=("$second") ;;
    esac
  elif [[ $kind == partition || $kind == partition_inbound || $host == "$second" ]]; then
    peers=("$first")
  fi
  change_routes replace "${peers[@]}"
  sleep_ms "$duration_ms"
  change_routes delete "${peers[@]}"
}

# The arguments are the kind, the duration, the schedule's time by which a disk must have been
# damaged, and the node. The caller starts the node again.
inject_node_fault() {
  local kind=$1 duration_ms=$2 deadline_ms=$3 node=$4 directory
  directory=$(get_data_directory "$node")
  if [ "$kind" = old_disk ]; then
    signal_nodes STOP "$node"
    cp -a "$directory" "$directory.old"
    signal_nodes CONT "$node"
    # The node synced the originals, so a later power loss must not drop the copies.
    sync --file-system "$directory.old"
    sleep_ms $((1000 + duration_ms))
  fi
  if [[ $kind/$node =~ ^(wipe|old_disk)/replica ]] && ! wait_until_ready "$deadline_ms"; then
    log_event "skipped: $kind $node, because not every node is ready"
    rm -rf "$directory.old"
    return
  fi
  log_event "fault: $kind $node for $duration_ms ms"
  case $kind in
    pause) signal_nodes STOP "$node" ;;
    terminate) stop_nodes TERM "$node" ;;
    # fallocate fails once it has taken all free space.
    full_disk) fallocate --length "$(df --block-size=1 --output=size "$directory" | tail -1)" "$directory.filler" 2>/dev/null || true ;;
    *) stop_nodes KILL "$node" ;;
  esac
  case $kind in
    wipe) rm -rf "$directory" ;;
    old_disk) rm -rf "$directory" && mv "$directory.old" "$directory" && return ;;
  esac
  sleep_ms "$duration_ms"
  rm -f "$directory.filler"
  signal_nodes CONT "$node"
}

# The arguments are the kind, the duration, the deadline, and nodes, hosts or the word "leader".
inject_fault() {
  local kind=$1 duration_ms=$2 deadline_ms=$3 node process_ids=()
  shift 3
  if [[ $kind == partition* ]]; then
    inject_partition "$kind" "$duration_ms" "$@"
  elif [[ $kind == clock_step && $1 == "$host" ]]; then
    log_event "fault: $kind $host for $duration_ms ms"
    step_clock +2
    touch "$cluster_directory/logs/clock-stepped"
    sleep_ms "$duration_ms"
    rm "$cluster_directory/logs/clock-stepped"
    step_clock -2
  elif [ "$kind" != clock_step ]; then
    for node in $(list_local_nodes "$node_roles"); do
      if [[ " $* " == *" $node "* ]] || { [[ $1 == leader && $node == replica-* ]] && is_leader "$node"; }; then
        inject_node_fault "$kind" "$duration_ms" "$deadline_ms" "$node" &
        process_ids+=($!)
      fi
    done
    ((${#process_ids[@]} == 0)) || wait "${process_ids[@]}"
  fi
}
