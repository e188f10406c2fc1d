# shellcheck shell=bash
# Timed steps for the test scripts, in turn or in parallel.

step_process_ids=()

# Runs the command after the step's name $1, and prints its duration.
run_step() {
    local name=$1 start_s=$SECONDS exit_code=0
    shift
    "$@" || exit_code=$?
    echo "== $name: $((SECONDS - start_s)) s, exit code $exit_code"
    return "$exit_code"
}

# Starts a step in the background. Its output appears in one piece when it ends.
start_step() {
    (
        exit_code=0
        output=$(run_step "$@" 2>&1) || exit_code=$?
        echo "$output"
        exit "$exit_code"
    ) &
    step_process_ids+=($!)
}

# Waits for all started steps, and fails if any has failed.
wait_for_steps() {
    local process_id exit_code=0
    for process_id in "${step_process_ids[@]}"; do
        wait "$process_id" || exit_code=1
    done
    step_process_ids=()
    return "$exit_code"
}
