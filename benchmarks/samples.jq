# Says where the nodes' time went in each phase, from the samples of machines.sh. Shares are percentages of the nodes' cores.
def quantile(q): sort | .[(length - 1) * q | round];
def tenths: . * 10 | round / 10;

# A counter begins again when its node does.
def growth(f): [.[1:], .[:-1]] | transpose | map(map(f) | select(all) | [.[0] - .[1], 0] | max) | add // 0;

def phase(name; from; to):
  [map(select(.t >= from and .t <= to)) | group_by(.node)[] | sort_by(.t) | select(length > 1)] as $nodes
  | def total(f): $nodes | map(growth(f)) | add;
    def share(f): 100 * total(f) / total(.all) | tenths;
  select($nodes != []) | {
    phase: name, seconds: (to - from),
    own_code: share(.own), system_calls: share(.kernel), idle_for_disk: share(.disk), withheld: share(.stolen), idle: share(.idle),
    idle_by_node: ($nodes | map(100 * growth(.idle) / growth(.all) | round)),
    written_gb: (total(.written) / 1e9 | tenths), most_mb: ([$nodes[][].mb] | max), slowest_scrape_s: ([$nodes[][].scrape_s] | max),
    acked: total(.reports_acked), refusals: total(.reports_refused), us_per_report: (1e4 * (total(.own) + total(.kernel)) / ([total(.reports_acked), 1] | max) | tenths),
    leaders_at_end: ($nodes | map(last.replicas)), second_passes_owed_at_end: ($nodes | map(last.second_passes_owed) | add)
  };

($fills | map(.began) | min) as $began
| (phase("fill"; $began; $fills | map(.ended) | max) + {half_90_and_all_s: [(0.5, 0.9, 1) as $q | $fills | map(.ended - $began) | quantile($q)]}),
  phase("storm"; $start; $start + $lasts),
  phase("the minute after"; $start + $lasts; $start + $lasts + 60)
