# Adds up the results of `sim run --json --share I/N`:
#
#   jq -s -f benchmarks/shares.jq share-*.json
#
# Counts add. Percentiles do not, so each is the worst share's, which is an upper
# bound. Every share saw the whole cluster's CPU, memory and tag trials.
. as $shares
| def across(combine; names): names | split(" ") | map({(.): (. as $key | $shares | map(.[$key]) | combine)}) | add;
  def over_time(rate): $shares | map(.timeline // [] | map(rate)) | transpose | map(add | round);
  (.[0] | {profile, frame_bytes, meters})
+ across(add; "stations earlier readings no_clean_copy recovered recovered_late ideal_splice reports acked refused delivered wrong duplicates clean_missed acked_unresolved reconnects player_cpu_s violations")
+ across(max; "ack_p50_ms ack_p99_ms ack_p999_ms ack_max_ms deliver_p50_ms deliver_p99_ms deliver_p999_ms deliver_max_ms resolve_max_ms airtime_per_reading player_late_p99_ms play_s server_cpu_s node_rss_max_mb failed_tag_trials")
| .refusals_by_reason = ([$shares[].refusals_by_reason // {} | to_entries[]] | group_by(.key) | map({(.[0].key): (map(.value) | add)}) | add)
| .by_type = ([$shares[].by_type // {} | to_entries[]] | group_by(.key) | map({(.[0].key): (map(.value)
    | {no_clean_copy: (map(.no_clean_copy) | add), recovered: (map(.recovered) | add)} | .recovered_share = .recovered / .no_clean_copy)}) | add)
| .offered_per_s = over_time(.offered_per_s)
| .acked_per_s = over_time(.acked_per_s)
| .ack_p99_ms_by_interval = ($shares | map(.timeline // [] | map(.ack_p99_ms)) | transpose | map(max | round))
| .shares = ($shares | length)
| .recovered_share = .recovered / ([.no_clean_copy, 1] | max)
| .cpu_us_per_report = 1e6 * .server_cpu_s / ([.acked, 1] | max)
