-- The meters that were read within some days, as `reweave report --read-within` counts them: see docs/report.md.
CREATE TEMP TABLE listed (meter jsonb);
\copy listed FROM pstdin (FORMAT csv, QUOTE E'\x01', DELIMITER E'\x02')
WITH meters AS (
  SELECT DISTINCT ON (1) meter ->> 'dev_eui' AS dev_eui, meter
  FROM listed WHERE meter -> 'superseded' = 'false'
), heard AS (
  SELECT dev_eui, bool_or(NOT coalesce(rescued, recovered)) AS without_repair
  FROM reweave_readings
  WHERE (time AT TIME ZONE :'zone')::date BETWEEN date :'last' - :days + 1 AND :'last'
    AND time BETWEEN date :'last' - :days - 1 AND date :'last' + 3 -- skips other partitions
    AND fport > 0 AND relayed IS NOT TRUE
  GROUP BY dev_eui
)
SELECT by, name, count(*) AS meters, count(without_repair) AS read,
  count(*) FILTER (WHERE without_repair) AS read_without_repair
FROM meters LEFT JOIN heard USING (dev_eui), LATERAL (
  VALUES ('total', NULL), ('type', meter ->> 'type'), ('profile', meter ->> 'profile')
  UNION ALL SELECT 'tag', key || '=' || value FROM jsonb_each_text(nullif(meter -> 'tags', 'null'))
) AS groups (by, name)
GROUP BY by, name ORDER BY by, name;
