# For `check`, which makes a rule of each panel. Panel 5 counts the nodes that are down, and 6 those that are not well.
rule_files: [panels.yml]
tests:
  - interval: 1m
    input_series:
      # A lone node, which dies in minute 1.
      - {series: 'up{job="thistle-nodes",instance="lone"}', values: 1 0 0 0 0}
      - {series: 'thistle_up{job="thistle-nodes",instance="lone"}', values: 1 stale}
      - {series: 'thistle_well{job="thistle-nodes",instance="lone"}', values: 1 stale}
      # A machine. One node dies in minute 2, the other ails in minute 3, and all is lost in minute 4.
      - {series: 'up{job="thistle-nodes",instance="many"}', values: 1 1 1 1 0}
      - {series: 'thistle_up{job="thistle-nodes",instance="many",node="a"}', values: 1 1 0 0 stale}
      - {series: 'thistle_well{job="thistle-nodes",instance="many",node="a"}', values: 1 1 stale}
      - {series: 'thistle_up{job="thistle-nodes",instance="many",node="b"}', values: 1 1 1 1 stale}
      - {series: 'thistle_well{job="thistle-nodes",instance="many",node="b"}', values: 1 1 1 0 stale}
      - {series: 'up{job="thistle-audit",instance="audit"}', values: 0+0x4}
    promql_expr_test:
      - {expr: 'sum(panel:5:A)', eval_time: 0m, exp_samples: [{labels: '{}', value: 0}]}
      - {expr: 'sum(panel:5:A)', eval_time: 1m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'sum(panel:5:A)', eval_time: 2m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'sum(panel:5:A)', eval_time: 3m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'sum(panel:5:A)', eval_time: 4m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'sum(panel:6:A)', eval_time: 0m, exp_samples: [{labels: '{}', value: 0}]}
      - {expr: 'sum(panel:6:A)', eval_time: 1m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'sum(panel:6:A)', eval_time: 2m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'sum(panel:6:A)', eval_time: 3m, exp_samples: [{labels: '{}', value: 3}]}
      - {expr: 'sum(panel:6:A)', eval_time: 4m, exp_samples: [{labels: '{}', value: 2}]}
