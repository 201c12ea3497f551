# Copy this file to .github/workflows/seedbed.yml.
#
# A pull request sweeps suites/smoke.toml on the job's own machine, and gets no secret.
# Each night sweeps suites/nightly.toml: on your cluster if the secret SEEDBED_CLUSTER holds the text of
# its client.toml, and otherwise on the job's own machine.
name: seedbed

on:
  pull_request:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

concurrency:
  group: seedbed-${{ github.event_name }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

defaults:
  run:
    shell: bash

jobs:
  sweep:
    runs-on: ubuntu-latest
    timeout-minutes: ${{ github.event_name == 'pull_request' && 30 || 360 }}
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false

      - uses: Swatinem/rust-cache@v2

      # The command comes from the same checkout as the project's git or path dependency, so the two match.
      - name: Install seedbed
        run: |
          manifest=$(cargo metadata --format-version 1 | jq -r '.packages[] | select(.name == "seedbed") | .manifest_path')
          cargo install --locked --target-dir target --path "$(dirname "$manifest")/../seedbed-cli"

      - name: Sweep
        env:
          SUITE: suites/${{ github.event_name == 'pull_request' && 'smoke' || 'nightly' }}.toml
          CLUSTER: ${{ github.event_name != 'pull_request' && secrets.SEEDBED_CLUSTER || '' }}
        run: |
          cluster=()
          if [ -n "$CLUSTER" ]; then
            (umask 077 && printf '%s\n' "$CLUSTER" >"$RUNNER_TEMP/client.toml")
            cluster=(--cluster "$RUNNER_TEMP/client.toml")
          fi
          unset CLUSTER
          mkdir -p out
          seedbed sweep "$SUITE" "${cluster[@]}" --out out --json >out/verdicts.jsonl

      # GitHub shows ten annotations a step, so each group of failures gets one.
      - name: Summarise
        if: ${{ !cancelled() && hashFiles('out/summary.md') != '' }}
        run: |
          cat out/summary.md >>"$GITHUB_STEP_SUMMARY"
          jq -rn '[inputs | select(.outcome == "fail")] | group_by(.check, .cause) | sort_by(-length) | .[:10][]
            | length as $runs | min_by(.shrunk.nodes, .shrunk.decisions, .run)
            | "\(.check): \(.cause) (runs: \($runs))\n\(.message)\nSmallest: \(.artifact)"
            | "::error title=seedbed::" + (gsub("%"; "%25") | gsub("\r"; "%0D") | gsub("\n"; "%0A"))' out/verdicts.jsonl

      # An upload loses permissions, and replaying needs the build in out/builds to stay executable.
      - name: Pack the reports and artifacts
        if: ${{ !cancelled() && hashFiles('out/verdicts.jsonl') != '' }}
        run: tar -czf seedbed-out.tar.gz out

      - uses: actions/upload-artifact@v4
        if: ${{ !cancelled() }}
        with:
          name: seedbed-out
          path: seedbed-out.tar.gz
          if-no-files-found: ignore
