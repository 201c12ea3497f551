# Alert rules for Prometheus. README.md, beside this file, explains the metrics.
# To watch several clusters, give the targets of each a label `cluster`.
groups:
  - name: seedbed
    rules:
      - alert: SeedbedNoLeader
        expr: max by (cluster) (seedbed_leading) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No coordinator leads, so nothing is saved. `seedbed cluster status` says why."
      - alert: SeedbedNoCoordinatorAnswers
        expr: absent(seedbed_leading) or (group by (cluster) (last_over_time(seedbed_leading{cluster!=""}[7d])) unless group by (cluster) (seedbed_leading))
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "No coordinator gives metrics. Check the processes, their disks and their `metrics` addresses."
      - alert: SeedbedWritesStuck
        expr: seedbed_writes_stuck == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Writes are waiting and none is being saved. `seedbed cluster status` says why."
      - alert: SeedbedCoordinatorOut
        expr: seedbed_rejoined == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "This coordinator hears no leader, so the cluster may not survive another fault. Its log says why."
      - alert: SeedbedCoordinatorDown
        expr: up == 0 and on (job, instance) last_over_time(seedbed_leading[7d])
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "This coordinator has stopped answering. Start it or replace it before you restart any other."
      - alert: SeedbedDiskLow
        expr: seedbed_disk_low == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "This disk is too full for new sweeps. Delete some, or lower `keep_days`."
      - alert: SeedbedLargeMessagesLost
        expr: seedbed_followers_losing_large_messages > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "A link between coordinators loses large packets. Check its MTU."
      - alert: SeedbedLeaderBehind
        expr: seedbed_leader_seconds_behind > 10
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The leader cannot keep up with reports, so slots are idle. Check its disk and its processor."
      - alert: SeedbedWorkWaits
        expr: seedbed_jobs_open > 0 and seedbed_slots_busy == 0
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "Sweeps are open and nothing runs. `seedbed cluster workers` shows whether there are workers."
      - alert: SeedbedWorkersBenched
        expr: seedbed_workers_benched > seedbed_workers / 10
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Over a tenth of the workers keep failing. `seedbed cluster workers` names them."
      - alert: SeedbedSweepOld
        expr: time() - seedbed_oldest_sweep_timestamp_seconds > 12 * 3600
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A sweep has been open for 12 hours. `seedbed sweeps` lists it, and `seedbed cluster workers` its attempts."
      - alert: SeedbedAuditMismatch
        expr: increase(seedbed_audits_total{finding="mismatch"}[30m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "A run gave another hash when it was repeated. The report of its sweep names the machine."
      - alert: SeedbedWorkerCutOff
        expr: seedbed_worker_connected == 0 and on (cluster) max by (cluster) (seedbed_leading) == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The cluster has a leader, and this worker is not connected to it. Its log says why."
