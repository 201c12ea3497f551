# Copy this file to .github/workflows/seedbed.yml.
#
# A pull request sweeps suites/smoke.toml on the job's own machine, and gets no secret.
# Each night sweeps suites/nightly.toml: on your cluster if the secret SEEDBED_CLUSTER holds the text of
# its client.toml, and otherwise on the job's own machine. It is then compared with the nights before.
# Each night has seeds of its own, and every sweep also tries the regressions that `seedbed keep` has kept.
#
# Give the night a table with a planted defect, to show that it can still catch one:
#
#   [[runs]]
#   scenario = "network"
#   seeds = "0..200"
#   set = { defect = "first-part-only" }
#   fails = "reply-whole"
#
# Every run is also executed on the last good build: a pull request's base, or the commit of the last green night. To name
# another commit for the nights, as after upgrading seedbed, set the repository's variable SEEDBED_LAST_GOOD for one night.
# A change in what the nodes do turns the job red unless its suite accepts it, and so does a measurement that has grown too much:
#
#   [[accepted]]
#   change = "605b2b2784"
#   reason = "new peers are now pinged at once"
#
#   [[runs]]
#   scenario = "network"
#   seeds = "0..2000"
#   tolerance = { "lookup time" = "10%", packets = "10%", bytes = "10%" }
#
# A failure turns the job red unless its suite lists it:
#
#   [[known]]
#   group = "0f377adb98"
#   reason = "waiting for the upstream fix"
name: seedbed

on:
  pull_request:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read
  actions: read # To find the last green night, and to download the reports of earlier ones.

concurrency:
  group: seedbed-${{ github.event_name }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

defaults:
  run:
    shell: bash

jobs:
  sweep:
    # A cluster refuses a build that needs a newer glibc than its workers have. If it does, add a `container` of their distribution.
    runs-on: ubuntu-latest
    timeout-minutes: ${{ github.event_name == 'pull_request' && 40 || 360 }}
    steps:
      - uses: actions/checkout@v7
        with:
          persist-credentials: false
          fetch-depth: 0 # The last good commit is compiled too.

      - uses: Swatinem/rust-cache@v2

      # The command comes from the same checkout as the project's git or path dependency, so the two match.
      - name: Install seedbed
        run: |
          manifest=$(cargo metadata --format-version 1 | jq -r '.packages[] | select(.name == "seedbed") | .manifest_path')
          cargo install --locked --target-dir target --path "$(dirname "$manifest")/../seedbed-cli"

      # A suite with `tune = true` is compiled with the counts of the night before, against what was compiled with them then.
      # Such a suite also needs `rustup component add llvm-tools`.
      - uses: actions/cache/restore@v4
        if: ${{ github.event_name != 'pull_request' }}
        with:
          path: |
            target/seedbed-tuning
            target/seedbed-run*-tuned
          key: seedbed-tuning-${{ github.run_id }}
          restore-keys: seedbed-tuning-

      - name: Compile the last good build
        env:
          GH_TOKEN: ${{ github.token }}
          # A pull request is checked out as a merge with the newest commit of its base branch, which `base.sha` may lag behind.
          GOOD: ${{ github.event_name == 'pull_request' && 'HEAD^1' || vars.SEEDBED_LAST_GOOD }}
          SUITE: suites/${{ github.event_name == 'pull_request' && 'smoke' || 'nightly' }}.toml
        run: |
          nights() { gh run list --workflow seedbed.yml --event schedule --json headSha "$@"; }
          [ -n "$GOOD" ] || GOOD=$(nights --status success --limit 1 --jq '.[].headSha')
          # Until a night has been green, the oldest one that compiles stands in for it.
          [ -n "$GOOD" ] || oldest=$(nights --status completed --limit 1000 --jq 'reverse | .[].headSha' | uniq)
          unset GH_TOKEN
          current=$(git rev-parse HEAD)
          for commit in ${GOOD:-$oldest}; do
            [ -n "$(git ls-tree "$commit" -- "$SUITE")" ] || continue
            git checkout --quiet "$commit"
            # Cargo will compile the current code into the same file.
            if build=$(seedbed build --suite "$SUITE"); then
              cp "$build" "$RUNNER_TEMP/last-good"
              break
            fi
            [ -z "$GOOD" ] || exit 1
          done
          git checkout --quiet "$current"
          [ -f "$RUNNER_TEMP/last-good" ] || echo "::warning title=seedbed::There is no last good build yet, so no change can show."

      # The job's own time limit would skip the later steps. On this earlier one, the sweep writes its reports and fails.
      - name: Sweep
        env:
          TIME_LIMIT: ${{ github.event_name == 'pull_request' && '25m' || '320m' }}
          SUITE: suites/${{ github.event_name == 'pull_request' && 'smoke' || 'nightly' }}.toml
          # The offset is this number of billions, so nights share no seed while the suite's stay below a billion.
          NIGHT: ${{ github.event_name != 'pull_request' && github.run_number || 0 }}
          CLUSTER: ${{ github.event_name != 'pull_request' && secrets.SEEDBED_CLUSTER || '' }}
        run: |
          cluster=()
          if [ -n "$CLUSTER" ]; then
            (umask 077 && printf '%s\n' "$CLUSTER" >"$RUNNER_TEMP/client.toml")
            cluster=(--cluster "$RUNNER_TEMP/client.toml")
          fi
          unset CLUSTER
          against=()
          [ ! -f "$RUNNER_TEMP/last-good" ] || against=(--against "$RUNNER_TEMP/last-good")
          mkdir -p out
          status=0
          timeout --foreground --kill-after=2m "$TIME_LIMIT" \
            seedbed sweep "$SUITE" "${cluster[@]}" "${against[@]}" --seed-offset "$((NIGHT * 1000000000))" --out out --json \
            >out/verdicts.jsonl || status=$?
          if [ "$status" = 124 ] && [ "${#cluster[@]}" != 0 ]; then
            seedbed cancel "$(jq -r 'select(.type == "summary") | .sweep' out/verdicts.jsonl)" "${cluster[@]}"
          fi
          if [ "$status" = 0 ] && [ "$NIGHT" != 0 ] && jq -se '.[-1].expected == 0' out/verdicts.jsonl >/dev/null; then
            echo "::warning title=seedbed::No table of $SUITE must fail, so nothing shows that this night could catch a defect."
          fi
          exit "$status"

      # GitHub shows ten annotations a step, so each change and each group of failures that is not listed gets one.
      - name: Summarise
        if: ${{ !cancelled() && hashFiles('out/summary.md') != '' }}
        run: |
          cat out/summary.md >>"$GITHUB_STEP_SUMMARY"
          jq -rn '[inputs | select((.type == "group" and (.known | not)) or (.type == "change" and (.accepted | not)))]
            | sort_by(.type == "change") | .[:10][]
            | if .type == "group" then "\(.check): \(.cause) (runs: \(.runs))\nGroup: \(.id)\nSmallest: \(.artifact)"
              else "Changed on \(.occasion): more \(.more), less \(.less)\nChange: \(.id)\nExample: \(.artifact)" end
            | "::error title=seedbed::" + (gsub("%"; "%25") | gsub("\r"; "%0D") | gsub("\n"; "%0A"))' out/verdicts.jsonl

      # An upload loses permissions, and replaying needs the build in out/builds to stay executable.
      - name: Pack the reports and artifacts
        if: ${{ !cancelled() && hashFiles('out/verdicts.jsonl') != '' }}
        run: tar -czf seedbed-out.tar.gz out

      - uses: actions/upload-artifact@v7
        if: ${{ !cancelled() }}
        with:
          name: seedbed-out
          path: seedbed-out.tar.gz
          if-no-files-found: ignore

      # `compare` executes the last night's build, so it takes that only from a scheduled run, never from a pull request.
      - name: Compare with the nights before
        if: ${{ !cancelled() && github.event_name != 'pull_request' && hashFiles('out/report.json') != '' }}
        env:
          GH_TOKEN: ${{ github.token }}
        run: |
          # Each answer of `gh` is assigned by itself, since the shell ignores a failure inside a list or a condition.
          nights=$(gh run list --workflow seedbed.yml --event schedule --status completed --limit 10 \
            --json databaseId --jq '.[].databaseId')
          # A night that did not compile has no report, and is left out.
          earlier=()
          for night in $nights; do
            kept=$(gh api "repos/{owner}/{repo}/actions/runs/$night/artifacts?name=seedbed-out" \
              --jq '.artifacts[] | select(.expired | not) | .id')
            [ -n "$kept" ] || continue
            gh run download "$night" --name seedbed-out --dir "nights/$night"
            tar -xzf "nights/$night/seedbed-out.tar.gz" -C "nights/$night"
            rm "nights/$night/seedbed-out.tar.gz"
            [ -f "nights/$night/out/report.json" ] || continue
            # Only the last night's examples and builds are tried.
            [ "${#earlier[@]}" = 0 ] || find "nights/$night" -type f ! -name report.json -delete
            earlier=("nights/$night/out" "${earlier[@]}")
          done
          unset GH_TOKEN
          if [ "${#earlier[@]}" = 0 ]; then
            echo "There is no earlier night to compare with."
            exit 0
          fi
          status=0
          seedbed compare "${earlier[@]}" out 2>comparison.txt || status=$?
          cat comparison.txt
          { printf '\n### Since the last night\n\n'; sed 's/^/    /' comparison.txt; } >>"$GITHUB_STEP_SUMMARY"
          exit "$status"

      # The report is out, so nobody waits for this.
      - name: Train the next night's build
        id: train
        if: ${{ !cancelled() && github.event_name != 'pull_request' && hashFiles('target/seedbed-tuning/counts/*') != '' }}
        run: seedbed build --suite suites/nightly.toml --train

      - uses: actions/cache/save@v4
        if: ${{ !cancelled() && steps.train.outcome == 'success' }}
        with:
          path: |
            target/seedbed-tuning
            target/seedbed-run*-tuned
          key: seedbed-tuning-${{ github.run_id }}
