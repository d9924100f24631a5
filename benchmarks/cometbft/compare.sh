#!/usr/bin/env bash
# Usage: compare.sh STATE_DIRECTORY MARROW_LAB COMETBFT search VARIANT
#        compare.sh STATE_DIRECTORY MARROW_LAB COMETBFT confirm DURATION
# Runs three systems at two sizes side by side on 32 cores. README.md has the method.
set -euo pipefail
state_directory=$1 marrow_lab=$(realpath "$2") cometbft=$(realpath "$3") mode=$4 argument=$5
mkdir -p "$state_directory"
max_p99_ms=6000
bisection_step_count=5

# Each network has a system, a validator count, the lower bound of its search, and its load generator's CPUs.
networks=("marrow 16 14000 24-25" "unsigned 16 8000 28" "signed 16 3000 29" "marrow 64 2000 26-27" "unsigned 64 1000 30" "signed 64 300 31")

list_variant_flags() {
	case "$1 $2" in
	"1 16") echo -reap-interval 500ms -commit-timeout 100ms -leaf-threads 1 ;;
	"1 64") echo -reap-interval 500ms -commit-timeout 1s -leaf-threads 1 -gossip-sleep 100ms ;;
	"2 16") echo -reap-interval 250ms -commit-timeout 0s -leaf-threads 2 ;;
	"2 64") echo -reap-interval 250ms -commit-timeout 0s -leaf-threads 2 -gossip-sleep 50ms -flush-timeout 40ms ;;
	esac
}

# measure_rate RATE DURATION prints "rate:p99 in ms:CPU in µs", and fails if the rate does not count.
measure_rate() {
	local directory status=0
	directory=$(mktemp -d)
	if [ "$system" = marrow ]; then
		taskset -c "$load_cpus" "$marrow_lab" bench --validators "$validator_count" --rate "$1" --duration "$2" --hot-ratio 0.2 --drain-timeout 10s \
			--cpus "$cpus" --base-port "$base_port" --output "$directory/output" --json
	else
		# shellcheck disable=SC2046
		taskset -c "$load_cpus" "$cometbft" -validators "$validator_count" -rate "$1" -duration "$2" -signed="$([ "$system" = signed ] && echo true || echo false)" \
			-cpus "$cpus" -base-port "$base_port" $(list_variant_flags "$variant" "$validator_count")
	fi >"$directory/report" 2>"$directory/log" || status=$?
	if [ -s "$directory/report" ]; then
		jq -j --arg rate "$1" '" \($rate):\(.p99_ms):\(.cpu_us_per_transfer * 10 | round / 10)\(if .unfinished_count > 0 then ":unfinished=\(.unfinished_count)" else "" end)"' "$directory/report"
		jq -e ".unfinished_count == 0 and (.p99_ms | type) == \"number\" and .p99_ms <= $max_p99_ms" "$directory/report" >/dev/null || status=1
	else
		echo -n " $1:error=$(tail -n 1 "$directory/log" | cut -c 1-100)"
	fi
	rm -rf "$directory"
	[ "$status" = 0 ] || echo -n :FAIL
	return "$status"
}

# search_rate bisects a range of a factor of four, and saves the rate and the variant unless another variant was faster.
search_rate() {
	local variant=$argument low=$lower_bound high=$((lower_bound * 4)) rate best_rate=0
	for _ in $(seq "$bisection_step_count"); do
		rate=$(jq -n "$low * $high | sqrt / 10 | round * 10")
		if measure_rate "$rate" 20s; then low=$rate; else high=$rate; fi
	done
	# A backlog that a run of 20 s absorbs fails a long run, so those start lower.
	rate=$((low * 88 / 1000 * 10))
	[ ! -f "$state_file" ] || read -r best_rate _ <"$state_file"
	[ "$rate" -le "$best_rate" ] || echo "$rate $variant" >"$state_file"
}

# confirm_rate makes one long run, and raises the saved rate by 10% after a pass or lowers it by 15% after a failure.
confirm_rate() {
	local rate variant percent=85
	read -r rate variant <"$state_file"
	[ "$system" = marrow ] || echo -n " variant $variant"
	if measure_rate "$rate" "$argument"; then percent=110; fi
	echo "$((rate * percent / 1000 * 10)) $variant" >"$state_file"
}

# The networks change their CPUs in each call, because cores differ in speed.
echo "$mode $argument" >>"$state_directory/calls"
call_count=$(wc -l <"$state_directory/calls")
for index in "${!networks[@]}"; do
	read -r system validator_count lower_bound load_cpus <<<"${networks[index]}"
	first_cpu=$(((index + call_count) % 6 * 4))
	cpus="$first_cpu-$((first_cpu + 3))" base_port=$((22000 + index * 300))
	state_file=$state_directory/$system-$validator_count
	# Each build of Marrow has its own rate.
	[ "$system" != marrow ] || state_file+=-$(cksum <"$marrow_lab" | cut -d ' ' -f 1)
	echo "$system $validator_count, CPUs $cpus:$("${mode}_rate")" &
done | sort | tee -a "$state_directory/$mode.log"
