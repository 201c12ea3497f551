# Each story names every alert that fires, so a false alarm fails too. `.ci/lint-alerts` runs them.
rule_files: [alerts.yml]
tests:
  - name: a failover in a busy night alarms nobody
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x4 0x25 }
      - { series: 'seedbed_leading{instance="b"}', values: 0x5 1x24 }
      - { series: 'seedbed_rejoined{instance="a"}', values: 1x4 0 0 1x23 }
      - { series: 'seedbed_jobs_open{instance="b"}', values: _x6 40000x24 }
      - { series: 'seedbed_slots_busy{instance="b"}', values: _x6 0 4000x23 }
      - { series: 'seedbed_workers{instance="b"}', values: _x6 1000x24 }
      - { series: 'seedbed_workers_benched{instance="b"}', values: _x6 20x24 }
      - { series: 'seedbed_oldest_sweep_timestamp_seconds{instance="b"}', values: _x6 0x24 }
      - { series: 'seedbed_audits_total{instance="b",finding="match"}', values: 0+100x30 }
      - { series: 'seedbed_worker_connected{instance="w"}', values: 1x4 0 0 1x23 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: an idle cluster without workers alarms nobody
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x30 }
      - { series: 'seedbed_jobs_open{instance="a"}', values: 0x30 }
      - { series: 'seedbed_slots_busy{instance="a"}', values: 0x30 }
      - { series: 'seedbed_workers{instance="a"}', values: 0x30 }
      - { series: 'seedbed_workers_benched{instance="a"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: a lost majority is not blamed on the workers
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x4 0x25 }
      - { series: 'seedbed_rejoined{instance="a"}', values: 1x4 0x25 }
      - { series: 'seedbed_worker_connected{instance="w"}', values: 1x4 0x25 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="SeedbedNoLeader"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="SeedbedNoLeader"}', value: 1 }
          - { labels: '{alertname="SeedbedCoordinatorOut"}', value: 1 }
  - name: every coordinator is gone
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x4 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="SeedbedNoCoordinatorAnswers"}', value: 1 }
  - name: every coordinator of one cluster is gone, beside a live cluster
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{cluster="east",instance="a"}', values: 1x60 }
      - { series: 'seedbed_leading{cluster="west",instance="b"}', values: 1x4 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="SeedbedNoCoordinatorAnswers",cluster="west"}', value: 1 }
  - name: a follower and a worker stop answering
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x30 }
      - { series: 'seedbed_leading{instance="b"}', values: 0x4 stale }
      - { series: 'up{instance="b"}', values: 1x4 0x25 }
      - { series: 'up{instance="w"}', values: 1x4 0x25 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="SeedbedCoordinatorDown"}', value: 1 }
  - name: a disk fills
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x30 }
      - { series: 'seedbed_disk_low{instance="a"}', values: 0x4 1x25 }
      - { series: 'seedbed_writes_stuck{instance="a"}', values: 0x19 1x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="SeedbedDiskLow"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="SeedbedDiskLow"}', value: 1 }
          - { labels: '{alertname="SeedbedWritesStuck"}', value: 1 }
  - name: the links between coordinators go bad
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x30 }
      - { series: 'seedbed_followers_losing_large_messages{instance="a"}', values: 1x30 }
      - { series: 'seedbed_leader_seconds_behind{instance="a"}', values: 0x9 30x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SeedbedLargeMessagesLost"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="SeedbedLargeMessagesLost"}', value: 1 }
          - { labels: '{alertname="SeedbedLeaderBehind"}', value: 1 }
  - name: every worker is benched or cut off
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x30 }
      - { series: 'seedbed_jobs_open{instance="a"}', values: 500x30 }
      - { series: 'seedbed_slots_busy{instance="a"}', values: 0x30 }
      - { series: 'seedbed_workers{instance="a"}', values: 4x30 }
      - { series: 'seedbed_workers_benched{instance="a"}', values: 4x30 }
      - { series: 'seedbed_worker_connected{instance="w"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="SeedbedWorkWaits"}', value: 1 }
          - { labels: '{alertname="SeedbedWorkersBenched"}', value: 1 }
          - { labels: '{alertname="SeedbedWorkerCutOff"}', value: 1 }
  - name: a night has a mismatch, and then does not end
    interval: 1m
    input_series:
      - { series: 'seedbed_leading{instance="a"}', values: 1x800 }
      - { series: 'seedbed_audits_total{instance="a",finding="mismatch"}', values: 0x9 1x790 }
      - { series: 'seedbed_oldest_sweep_timestamp_seconds{instance="a"}', values: 0x800 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="SeedbedAuditMismatch"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13h
        exp_samples:
          - { labels: '{alertname="SeedbedSweepOld"}', value: 1 }
