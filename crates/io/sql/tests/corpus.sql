-- Queries that TallyDB and a real PostgreSQL both run, one to a line. A line's start says what is expected:
--
--   SELECT ...          Rows, with the same types, the same text and the same binary values.
--   ~SELECT ...         The same, except that numerics may differ in their trailing zeros.
--   ~~SELECT ...        Numerics agree to sixteen significant digits, give or take one in the last.
--   !words => SELECT    PostgreSQL answers. TallyDB refuses with 0A000, and its message has these words.
--   !!words => SELECT   The same, but DataFusion fails to plan it, and the code is another.
--   COPY ...            The same messages, byte for byte.
--   SET ...             Both obey it, for the lines that follow.
--   ? => SELECT ...     Both fail with a data exception.
--
-- `samples` is defined in samples.sql: k integer, n numeric(20), b bigint, t timestamptz, s text.
-- So is `documents`: k integer, and j text that is JSON.

-- The books
SELECT * FROM entries ORDER BY timestamp, account
SELECT to_char(time, 'YYYY-MM') m, count(*), sum(amount) FROM transfers GROUP BY 1 ORDER BY 1
SELECT to_char(time, 'YYYY-MM-DD'), count(*) FROM transfers GROUP BY to_char(time, 'YYYY-MM-DD') ORDER BY to_char(time, 'YYYY-MM-DD')
SELECT time::date, sum(amount), sum(abs(amount)) FROM entries GROUP BY time::date ORDER BY time::date
SELECT date_trunc('day', time AT TIME ZONE 'America/New_York') AS day, count(*) FROM entries GROUP BY day ORDER BY day
SELECT time AT TIME ZONE 'Asia/Tokyo', extract(hour FROM time), extract(epoch FROM time), to_timestamp(timestamp / 1e9) FROM entries ORDER BY timestamp
~SELECT amount / 100, amount / 100.0, amount / 3, amount / legs FROM transfers ORDER BY timestamp
SELECT round(amount / 100.0, 2), (amount / 100)::numeric(20,2), amount * 0.01, amount % 100, amount * amount, -amount FROM entries ORDER BY timestamp, account
~SELECT currency, avg(amount), avg(legs), sum(legs), sum(timestamp), sum(amount / 7), min(time), max(id) FROM transfers GROUP BY 1
SELECT round(avg(amount), 2), round(100.0 * count(*) FILTER (WHERE status = 'declined') / nullif(count(*), 0), 1) FROM transfers
SELECT sum(CASE WHEN reason IS NULL THEN 1 ELSE 0 END) / count(*), count(reason), count(DISTINCT payer) FROM transfers
SELECT account, sum(amount) OVER (PARTITION BY account ORDER BY timestamp), time - lag(time) OVER (PARTITION BY account ORDER BY timestamp) FROM entries ORDER BY 1, timestamp
SELECT count(*) FROM entries WHERE time > now() - interval '1 day' AND time >= current_date - 1 AND time > '2020-01-01' AND time < localtimestamp + '1 day'
SELECT payer, sum(amount) AS amount FROM transfers GROUP BY payer HAVING sum(amount) > 1000 ORDER BY sum(amount) DESC, payer
SELECT id, (SELECT sum(amount) FROM entries WHERE account = a.id), (SELECT count(*) FROM entries WHERE account = a.id) FROM accounts a ORDER BY id
SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM transfers WHERE payer = a.id) AND id IN (SELECT account FROM entries) ORDER BY id
SELECT payer, id, account FROM transfers LEFT JOIN entries USING (payer, id) ORDER BY 1, 2, 3
SELECT id FROM accounts WHERE id > 1.5 AND id <> 2.5 AND id <= '10.5' AND balance / 100 < 1e30 / 1e10 ORDER BY id LIMIT 1 + 1 OFFSET 0
SELECT count(*) FILTER (WHERE id = 2.4), count(*) FILTER (WHERE id::int8 IN (2.4, 1)), count(*) FILTER (WHERE id = 2::float8) FROM accounts WHERE id < 1000
SELECT status, reason, grouping(status), count(*) FROM transfers GROUP BY ROLLUP (status, reason) ORDER BY 1, 2, 3, 4
SELECT DISTINCT ON (account) account, balance FROM entries ORDER BY account, timestamp DESC
SELECT version() LIKE 'PostgreSQL %', current_database() IS NULL, current_schema()::text, session_user IS NULL, current_user IS NULL

-- Numbers
SELECT 0.1 + 0.2, 1.50 * 2.0, 1e3, 1.5e-3, -2147483648, 2147483648, 18446744073709551616, 7 / 2, -7 / 2, -7 % 2, 0.1 + 0.2 = 0.3
SELECT k + 1, k - 20, k * k, 100 / k, -100 % k, mod(k, 5), -k, abs(k - 6) FROM samples ORDER BY k
SELECT b + k, b - 1, b * k, b / 7, b % 7, mod(b, k), -b, abs(-b) FROM samples ORDER BY k
SELECT n + 0.5, n - b, n * 1.25, n % 7, mod(n, 0.7), div(n, 7), -n, abs(n), sign(n), n + '1.25' FROM samples ORDER BY k
~SELECT n / 100, n / 7, n / 0.03, k / 7.0, n / 9999, n / 10000, b / 3.0, k / nullif(n, 0), n / 7 * 7, n / 3 + 1 FROM samples ORDER BY k
SELECT round(n / 100), trunc(n / 100), ceil(n / 100), ceiling(n / 7), floor(n / 100), round(n / 7, 3), round(n, -2), round(n, 2), trunc(n / 7, 2), trunc(n, -1) FROM samples ORDER BY k
~SELECT round(n / 7, k), round(n, k - 6) FROM samples ORDER BY k
SELECT round(2.5), round(-2.5), round(2.5::float8), round(5), round(5, 1), round(0.005, 2), round(0.0004, 2), ceil(-0.5), ceil(0.001), floor(-0.001), round(4, -3)
SELECT 2.5::int, (-2.5)::bigint, 2.5::float8::int, 3.5::float8::bigint, 1.005::numeric(10,2), 0.5::numeric(3), 1.23456789012345::numeric, ' 12 '::int, '12'::bigint, '1e2'::float8
SELECT k::int, k::bigint, k::numeric, k::float8, b::numeric, b::float8, b::bigint, (b / 1000)::int, n::float8, n::float8::float8, (k > 3)::int, (k > 3)::bool, 'yes'::bool FROM samples ORDER BY samples.k
~SELECT (k / 7::float8)::numeric, (n::float8)::numeric, ('1.50' || k)::numeric FROM samples ORDER BY k
SELECT n::float8 + 0.1, n::float8 - k, n::float8 * 1e-7, n / 7::float8, -k::float8, abs(n::float8), sign(n::float8), trunc(k / 5::float8), ceil(k / 5::float8), floor(k / 5::float8) FROM samples ORDER BY k
SELECT sqrt(k), ln(k), log(k), log10(b), exp(k), power(k, 2), pow(2, -k), n / power(10, 2), power(k::float8, 0.5) FROM samples ORDER BY k
SELECT sum(k), sum(b), sum(n), sum(n * n), sum(n * 0.01), sum(k::float8), avg(k::float8), sum(DISTINCT n), min(n), max(s), bool_and(n > 0), bool_or(n > 0) FROM samples
~SELECT avg(k), avg(b), avg(n), avg(DISTINCT n), avg(n) FILTER (WHERE n > 0) FROM samples
~~SELECT avg(n / 3), sum(n / 3) / 7, max(n) / 7 / 11 FROM samples
SELECT sum(n), avg(n), count(n), max(t) FROM samples WHERE k > 99
SELECT row_number() OVER (ORDER BY n, k), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, ntile(5) OVER (ORDER BY k), sum(n) OVER w, rank() OVER w - 5 FROM samples WINDOW w AS (ORDER BY n) ORDER BY k
SELECT lag(n) OVER w, lead(n, 2) OVER w, lag(n, 1, 0) OVER w, first_value(s) OVER w, last_value(s) OVER w, nth_value(n, 3) OVER w FROM samples WINDOW w AS (ORDER BY k) ORDER BY k
~SELECT avg(n) OVER (ORDER BY k ROWS BETWEEN 2 PRECEDING AND CURRENT ROW), sum(n) OVER (ORDER BY k ROWS BETWEEN 1 FOLLOWING AND 1 FOLLOWING), n / sum(abs(n)) OVER (), lag(n, 1, 0.5) OVER (ORDER BY k) FROM samples ORDER BY k
SELECT sum(g) FROM generate_series(1, 10, 3) AS series(g)
? => SELECT 2147483647 + 1
? => SELECT 9223372036854775807 + 1
? => SELECT timestamp * 10 FROM entries
? => SELECT abs(-9223372036854775808)
? => SELECT id::bigint FROM accounts
? => SELECT amount::int FROM entries
? => SELECT 100::numeric(4,2)
? => SELECT '1.5'::int
? => SELECT amount / 0 FROM entries
? => SELECT 1 % 0
? => SELECT 1 / 0::float8
? => SELECT sqrt(-1)
? => SELECT ln(0)
!sqrt(numeric) => SELECT sqrt(amount) FROM transfers
!ln(numeric) => SELECT ln(2.0)
!log( => SELECT log(2, 8)
!power(numeric => SELECT power(amount, 2) FROM transfers
!^ => SELECT 2 ^ 3
!& => SELECT 2 & 3
!stddev => SELECT stddev(amount) FROM entries
!percentile_cont => SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM entries
!REAL => SELECT 1::real
!SMALLINT => SELECT 1::smallint
!to_char(numeric => SELECT to_char(amount, '999D99') FROM entries
!round it first => SELECT (amount / 100)::text FROM entries
!RANGE => SELECT sum(amount) OVER (ORDER BY amount RANGE 1 PRECEDING) FROM transfers

-- Dates and times
SELECT t, t::date, t::timestamp, t::timestamptz, t::date::date, t::date::timestamp, t::date::timestamptz, t::timestamp::date, t::timestamp::timestamp, t::timestamp::timestamptz, date(t) FROM samples ORDER BY k
SELECT (timestamptz '2027-01-05 02:00:00+00' AT TIME ZONE 'America/New_York')::timestamp, timestamp '2027-01-05 02:00+05', date '2027-01-05 23:00-05', '2027-1-5T02:00:00.1234567Z'::timestamptz
SELECT timestamptz '2027-01-05 02:00 -0530', timestamptz '2027-01-05 02:00:00+05:45', timestamptz '2027-07-05 02:00 Europe/Paris', timestamptz '2027-01-05', timestamp '1969-12-31 23:59:59.25'
SELECT t AT TIME ZONE 'America/New_York', t AT TIME ZONE 'UTC', t AT TIME ZONE 'Asia/Kolkata', timezone('Australia/Lord_Howe', t), (t AT TIME ZONE 'America/New_York')::date, t::date AT TIME ZONE 'Europe/London' FROM samples ORDER BY k
SELECT t::timestamp AT TIME ZONE 'America/New_York', t AT TIME ZONE 'America/New_York' AT TIME ZONE 'Europe/Paris', t AT TIME ZONE 'Asia/Tokyo' + interval '1 day' FROM samples ORDER BY k
SELECT (timestamp '2027-01-01' + g * interval '30 minutes') AT TIME ZONE 'Europe/Berlin', (timestamptz '2027-01-01' + g * interval '30 minutes') AT TIME ZONE 'Europe/Berlin' FROM generate_series(4120, 4140) AS series(g) ORDER BY g
SELECT to_char(t, 'YYYY-MM-DD HH24:MI:SS.US TZ OF'), to_char(t, 'yyyymmdd hh12 hh am PM MS'), to_char(t, 'Month MONTH month Mon MON mon|Day DAY day Dy DY dy'), to_char(t, 'IYYY-"W"IW-ID YY "Q"Q WW DDD D') FROM samples ORDER BY k
SELECT to_char(t, 'FMMonth FMDD, YYYY FMHH12:MI FMDay FMYY FMMS'), to_char(t::date, 'DD/MM/YYYY TZ'), to_char(t AT TIME ZONE 'Asia/Tokyo', 'YYYY-MM-DD"T"HH24 TZ') FROM samples ORDER BY k
SELECT date_trunc(u, t), date_trunc(u, t::timestamp), date_trunc(u, t::date), date_trunc(u, t, 'America/New_York'), date_trunc(u, t, 'Asia/Kolkata') FROM samples, (VALUES ('microseconds'), ('milliseconds'), ('second'), ('minute'), ('hour'), ('day'), ('week'), ('MONTH'), ('quarter'), ('year')) units(u) ORDER BY k, u
SELECT date_part(f, t), date_part(f, t::timestamp), date_part(f, t::date) FROM samples, (VALUES ('epoch'), ('year'), ('isoyear'), ('quarter'), ('month'), ('week'), ('day'), ('doy'), ('dow'), ('isodow'), ('hour'), ('minute'), ('second'), ('milliseconds'), ('microseconds')) fields(f) ORDER BY k, f
SELECT extract(year FROM t), extract(month FROM t) / 2 > 0, extract(second FROM t), extract(milliseconds FROM t), extract(epoch FROM t::timestamp), extract(dow FROM t::date), extract('week' FROM t) FROM samples ORDER BY k
~SELECT extract(epoch FROM t::date), extract(epoch FROM t - '2027-01-01') / 3600 FROM samples ORDER BY k
SELECT date_part(f, i::interval), extract(epoch FROM i::interval) FROM (VALUES ('14 months 40 days 30:45:10.5'), ('-14 months -3 days -01:02:03')) spans(i), (VALUES ('epoch'), ('year'), ('month'), ('day'), ('hour'), ('minute'), ('second')) fields(f) ORDER BY i, f
SELECT date_bin('15 minutes', t, '2027-06-01'), date_bin(interval '7 days', t::timestamp, timestamp '2001-01-01 00:02') FROM samples WHERE k <> 1 AND k NOT IN (3, 7, 9) ORDER BY k
SELECT t + interval '1 month', t - interval '1 year 1 day', interval '36 hours' + t, t + '1.5 hours', t - timestamptz '2027-03-14 07:00Z', t + interval '2' day FROM samples ORDER BY k
SELECT t::timestamp + interval '1 mon', t::timestamp - interval '1 week', interval '1 day' + t::timestamp, t::timestamp - timestamp '2027-03-01', t - t::date FROM samples ORDER BY k
SELECT t::date + k, 1 + t::date, t::date - 31, t::date - date '2027-01-01', t::date + interval '1 hour', interval '1 month' + t::date, t::date - interval '1 month' FROM samples ORDER BY k
SELECT age(t, timestamptz '2027-01-31 12:00Z'), age(timestamp '2027-03-01', t::timestamp), age(t::date, date '2000-02-29') FROM samples ORDER BY k
SELECT interval '1 month 1 day' * k, k * interval '90 min', interval '1 month 5 days 1 hour' / k, interval '1 day' * 1.5, -interval '1 year -2 days 3h', interval '1 day' + interval '25:00', interval '1 day' - interval '1 s', (t - t)::interval FROM samples ORDER BY k
SELECT interval '36 hours' > interval '1 day', interval '1 month' = interval '30 days', t - '2027-01-01' > interval '36 hours', t - '2027-01-01' BETWEEN '1 month' AND '2000 hours' FROM samples ORDER BY t - '2027-03-01', k
SELECT max(t - '2027-03-01'), min(t - '2027-03-01') FROM samples
SELECT make_date(2027, k, 28), to_timestamp(1800000000 + k), to_timestamp(1800000000.123456 + k), to_timestamp(k / 7::float8) FROM samples ORDER BY k
SELECT to_date('05/01/2027', 'DD/MM/YYYY'), to_date('202702', 'YYYYMM'), to_timestamp('2027-01-05 14:30:09', 'YYYY-MM-DD HH24:MI:SS')
SELECT t = '2027-01-05 03:00+01', t > date '2027-03-14', t::date = '2027-03-14', t::date < t, t BETWEEN '2027-01-01' AND '2027-03-14', t::date IN ('2027-01-01', '2027-11-07') FROM samples ORDER BY k
? => SELECT date '2027-02-30'
? => SELECT make_date(2027, 13, 1)
!CET => SELECT now() AT TIME ZONE 'CET'
!+02 => SELECT now() AT TIME ZONE '+02'
!2150 => SELECT timestamptz '2150-07-01' AT TIME ZONE 'Europe/Paris'
!template => SELECT to_char(time, 'DDth') FROM entries
!template => SELECT to_char(time, '%Y-%m-%b') FROM entries
!SSSS => SELECT to_char(time, 'SSSS') FROM entries
!template => SELECT to_date('5 Jan 27', 'DD Mon YY')
!to_char(interval => SELECT to_char(interval '1 day', 'DD')
!century => SELECT date_trunc('century', time) FROM entries
!julian => SELECT extract(julian FROM time) FROM entries
!01/02/2027 => SELECT date '01/02/2027'
!yesterday => SELECT count(*) FROM entries WHERE time > 'yesterday'
!1.5 months => SELECT interval '1.5 months'
!TIME => SELECT time::time FROM entries
!TIMESTAMP(0) => SELECT time::timestamp(0) FROM entries
!age( => SELECT age(time) FROM entries
!interval => SELECT age(time, '2020-01-01') FROM entries ORDER BY 1
!interval => SELECT max(age(time, '2020-01-01')) FROM entries
!generate_series => SELECT * FROM generate_series(date '2027-01-01', date '2027-01-05', interval '1 day')
!catalog => SELECT to_char(now(), 'YYYY') FROM pg_class

-- NULL, ordering and sets
SELECT n FROM samples ORDER BY n
SELECT s FROM samples ORDER BY s DESC
SELECT t FROM samples ORDER BY t NULLS FIRST LIMIT 3
SELECT DISTINCT n FROM samples ORDER BY 1 DESC NULLS LAST
SELECT n IS NULL, n IS NOT NULL, n = NULL, n + NULL, (n > 0) IS TRUE, (n > 0) IS NOT TRUE, (n > 0) IS FALSE, (n > 0) IS NOT FALSE, NOT n >= 0, n < 0 OR NULL, n <= 0 AND NULL, n != 1 FROM samples ORDER BY k
SELECT n IN (1, NULL), n NOT IN (1, NULL), n NOT IN (0, 1, 50, 250, NULL), n IS DISTINCT FROM 1, n IS NOT DISTINCT FROM NULL, n NOT BETWEEN 0 AND 50.5, n = n, n * 0 FROM samples ORDER BY k
SELECT k FROM samples WHERE n NOT IN (1, 50) AND n NOT IN (SELECT n FROM samples WHERE k < 3) ORDER BY k
SELECT count(*) FROM samples WHERE k NOT IN (SELECT n FROM samples)
!NOT IN => SELECT count(*) FROM samples WHERE k NOT IN (SELECT n FROM samples) OR k = 1
!IN (SELECT => SELECT count(*) FROM samples WHERE NOT (k IN (SELECT n FROM samples))
!NOT IN => SELECT count(*) FROM samples a WHERE k NOT IN (SELECT n FROM samples c WHERE c.k > a.k)
SELECT count(*) FROM samples WHERE k IN (SELECT n FROM samples) OR k = 5
!IN (SELECT => SELECT count(*) FROM samples WHERE (k IN (SELECT n FROM samples)) IS NULL
SELECT coalesce(n, 0), nullif(n, 250), greatest(n, k), least(n, 0, NULL), coalesce(t, '2020-01-01'), coalesce(s, 'none'), greatest(t, date '2027-06-01'), CASE n WHEN 1 THEN 'one' WHEN 50.0 THEN 'fifty' END FROM samples ORDER BY k
~SELECT CASE WHEN k < 3 THEN k WHEN k < 6 THEN n * 0.01 ELSE n / 3 END * 2, CASE WHEN n <> 0 THEN 1 / n END, coalesce(n, 0.5) + 1, CASE WHEN k < 3 THEN 1 ELSE 2.5 END / 2 FROM samples ORDER BY k
~~SELECT x / 2 FROM (SELECT k AS x FROM samples UNION ALL SELECT 0.25 UNION SELECT n FROM samples UNION SELECT NULL) mixed ORDER BY 1
~SELECT x * 3 FROM (VALUES (1), (2.5), (0.125), (NULL)) given(x) ORDER BY 1
SELECT n FROM samples INTERSECT SELECT n FROM samples WHERE k > 5 EXCEPT SELECT 12345 ORDER BY 1
SELECT (SELECT max(x) FROM (VALUES (1), (2)) two(x) WHERE x = y) FROM (VALUES (2)) one(y)
SELECT k FROM samples a WHERE NOT EXISTS (SELECT 1 FROM samples c WHERE c.n = a.k) OR k = 1 ORDER BY k
SELECT k FROM samples WHERE n NOT IN (SELECT n FROM samples WHERE k > 99) ORDER BY k
SELECT k FROM samples WHERE n NOT IN (1, NULL) OR NOT (n IN (1, 50) AND n IN (0, 250)) ORDER BY k
SELECT n IN (1, 50) AND n IN (0, 250), n NOT IN (1, 50) OR n NOT IN (0, 250), n = 1 AND n = 2, n > 0 OR NOT n > 0, s LIKE '%', n - n, n % 1 FROM samples ORDER BY k
SELECT (SELECT count(*) + 1 FROM samples c WHERE c.n = a.k), (SELECT coalesce(sum(n), 0) FROM samples c WHERE c.n = a.k), (SELECT round(avg(n)) FROM samples c WHERE c.n = a.k) FROM samples a ORDER BY k
!USING => SELECT x FROM (VALUES (1), (2)) a(x) FULL JOIN (VALUES (2), (3)) c(x) USING (x) ORDER BY 1
!USING => SELECT x FROM (VALUES (1), (2)) a(x) RIGHT JOIN (VALUES (2), (3)) c(x) USING (x) ORDER BY 1
SELECT x FROM (VALUES (1), (2)) z(x) LEFT JOIN (VALUES (2), (3)) c(x) USING (x) ORDER BY 1
!USING => SELECT * FROM (VALUES (1, 7), (2, 8)) z(x, y) LEFT JOIN (VALUES (2), (3)) c(x) USING (x) ORDER BY 2
!USING => SELECT * FROM (VALUES (7, 1), (8, 2)) a(y, x) NATURAL JOIN (VALUES (2), (3)) c(x)
SELECT a.k, c.k FROM samples a FULL JOIN samples c ON a.n = c.k ORDER BY 1, 2
SELECT k % 2 AS k, count(*) FROM samples GROUP BY k ORDER BY 1, 2
SELECT -k AS k FROM samples ORDER BY k
SELECT -k AS k FROM samples ORDER BY samples.k
SELECT -k AS k, rank() OVER (ORDER BY k) FROM samples WHERE k > 3 ORDER BY 1
SELECT DISTINCT ON (k) k % 2 AS k FROM samples ORDER BY k
SELECT n, count(*) FROM samples WHERE k > 99 GROUP BY ROLLUP (n)
SELECT k % 2, n > 0, count(*) FROM samples GROUP BY CUBE (k % 2, n > 0) ORDER BY 1, 2, 3
!lag => SELECT lag(n, 1, k) OVER (ORDER BY k) FROM samples ORDER BY k
!lag => SELECT lag(n, k) OVER (ORDER BY k) FROM samples ORDER BY k
SELECT lag(n, -1) OVER w, count(n) FILTER (WHERE n > 0) OVER w, min(n) OVER (ORDER BY n GROUPS 1 PRECEDING) FROM samples WINDOW w AS (ORDER BY k) ORDER BY k
SELECT k FROM samples ORDER BY k LIMIT NULL OFFSET 10
SELECT 'a' || 1 + 2, - k * 3 % 4, NOT k IS NULL, s LIKE 'a' || '%', 'a' || s LIKE 'aa%', k = 1 IS NULL, k BETWEEN 1 AND 2 + 1, 2 - -k, -k::numeric, k + 1 IN (2, 3), s || 'c' = 'abcc' FROM samples ORDER BY samples.k
SELECT sum(g) / 4 FROM generate_series(1, 10) g
SELECT (n = 1 OR n = 50) AND (n = 0 OR n = 250), NOT ((n = 1 OR n = 50) AND (n = 0 OR n = 250)), n <> 1 OR n <> 2, n < 1 AND n > 2 FROM samples ORDER BY k
SELECT count(*) FROM accounts WHERE id IN (1, 2, 300, 10) AND id NOT IN (1, NULL, 11, 12)
!!Ambiguous => SELECT x, y FROM (VALUES (1), (2)) z(x) LEFT JOIN (VALUES (2, 5), (3, 6)) c(x, y) USING (x) WHERE x < 3 ORDER BY 1
!!Ambiguous => SELECT x, count(*) FROM (VALUES (1), (2)) z(x) LEFT JOIN (VALUES (2)) c(x) USING (x) LEFT JOIN (VALUES (1), (1)) d(x) USING (x) GROUP BY 1 ORDER BY 1
SELECT e.time::date, e.amount FROM entries e ORDER BY e.time, e.account
SELECT k, (SELECT n FROM samples c WHERE c.k = 4), coalesce(one, 0), one IS NULL FROM samples LEFT JOIN (SELECT 3 AS j, 1 AS one) o ON j = k ORDER BY k
SELECT count(*) FROM samples HAVING count(*) > 0
SELECT payer, sum(amount) FROM transfers GROUP BY payer ORDER BY abs(sum(amount)) DESC, count(*), payer
SELECT n IN (1, 2.5), n > 0.5, n >= -0.5, n = 1.0, k < 2.5, b > 1000000007.5, n::float8 > 0.5, t > timestamp '2027-03-14 06:59:59.999998' FROM samples ORDER BY k
!EXCEPT ALL => SELECT 1 EXCEPT ALL SELECT 1
!INTERSECT ALL => SELECT 1 INTERSECT ALL SELECT 1
!IS DISTINCT FROM => SELECT true IS DISTINCT FROM false AND false
!ORDER BY => SELECT -amount AS amount FROM entries ORDER BY amount + 1
!ANY => SELECT 1 = ANY (SELECT 1)
!ARRAY => SELECT ARRAY[1]
!RECURSIVE => WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM r WHERE x < 3) SELECT x FROM r

-- Strings
SELECT length(s), char_length(s), octet_length(s), lower(s), upper(s), reverse(s), s || '!', s::text, starts_with(s, 'a'), strpos(s, '日'), position('b' IN s), replace(s, 'b', '--'), replace(s, '', 'x'), repeat(s, k - 9) FROM samples ORDER BY k
SELECT substr(s, 2), substr(s, k - 4, 3), substring(s FROM 0 FOR 3), substring(s FOR 2), left(s, k - 5), right(s, k - 5), split_part(s, ',', 2), split_part(s, ',', -1), split_part(s, '', 1) FROM samples ORDER BY k
SELECT trim(s), ltrim(s), rtrim(s), btrim(s, 'xa'), trim(LEADING 'x' FROM s), trim(TRAILING 'xc' FROM s), lpad(s, 5), rpad(s, k), lpad(s, 8, 'xy'), rpad(s, 8, '') FROM samples ORDER BY k
SELECT s LIKE 'a%', s LIKE 'a_b', s LIKE '%\%\_%', s NOT LIKE '%', s ILIKE 'abc', s ILIKE 'é%', s LIKE 'a\\b', s LIKE 'a\bc', s LIKE s, s < 'B' FROM samples ORDER BY k
SELECT k::text, b::text, (n * 0.10)::text, (k / 7::float8)::text, t::text, t::date::text, t::timestamp::text, (t - '2027-03-01')::text, (k > 2)::text FROM samples ORDER BY k
SELECT s || k || b || n || k::float8 || t || t::date || t::timestamp || (t - t) || (k > 2), concat(s, k, b, n, k::float8, t, t::date, t::timestamp, t - t, k > 2, NULL) FROM samples ORDER BY k
SELECT k || s, b || s, n || s, k::float8 || s, t || s, t::date || s, t::timestamp || s, (t - t) || s, (k > 2) || s FROM samples ORDER BY k
SELECT string_agg(s, ';' ORDER BY k DESC) FROM samples
? => SELECT substr('abc', 1, -1)
? => SELECT split_part('abc', 'b', 0)
!~ => SELECT 'abc' ~ 'b'
!SIMILAR TO => SELECT 'abc' SIMILAR TO 'a%'
!regexp_replace => SELECT regexp_replace('abc', 'b', 'x')
!pattern => SELECT substring('a12' FROM '1')
!initcap => SELECT initcap('abc')
!VARCHAR(2) => SELECT 'abc'::varchar(2)
SELECT 'a' < 'B' COLLATE "C", s > 'b' COLLATE "C" FROM samples ORDER BY k
!COLLATE => SELECT 'a' < 'B' COLLATE "POSIX"
!COLLATE within => SELECT lower('É' COLLATE "C")
!COLLATE within => SELECT 'É' ILIKE 'é' COLLATE "C"
SELECT s ~~ 'a%', s !~~ '_b%', s ~~* 'A%', s !~~* '%B', "substring"(s, 2), "substring"(s, 2, 1), "position"(s, 'b') FROM samples ORDER BY k
!without parentheses => SELECT 'ab' ~~ 'a' || '%'

-- Last, since it changes PostgreSQL's session

-- A subquery's order
SELECT s FROM (SELECT * FROM samples ORDER BY n DESC, k) sorted WHERE k > 1
SELECT account FROM (SELECT * FROM entries ORDER BY amount DESC, account) sorted LIMIT 2

-- Arrays
SELECT id FROM accounts WHERE id = ANY (ARRAY[2, 300, 18446744073709551615]) OR id = ANY ('{1}') ORDER BY id
SELECT n = ANY ('{1, 50 ,NULL}'), n <> ALL ('{1,50}'), n <> ALL (ARRAY[1, NULL]), NOT n = ANY (ARRAY[k, 250]), n = ANY ('{0.5,1.0}'::numeric[]) FROM samples ORDER BY k
SELECT n = ANY ('{}'), n <> ALL ('{ }'), n = ANY (ARRAY[]::numeric[]), n = ANY (NULL), n <> ALL (NULL::numeric[]), k = ANY (ARRAY[1.4, 2.5]::int[]) FROM samples ORDER BY k
SELECT s = ANY ('{abc,""," Rent 12 ","a,b,,c",a\\b}'), s = ANY ('{ \ Rent 12\  , Éß日本 }'), 'null' = ANY ('{null}'), 'NULL' = ANY ('{"NULL"}'), 'NULL' = ANY ('{N\ULL}') FROM samples ORDER BY k
SELECT k FROM samples WHERE t = ANY ('{"2027-01-05 03:00:00+01",2027-01-01}') OR t::date = ANY (ARRAY['2028-02-29']::date[]) ORDER BY k
SELECT count(*) FROM samples WHERE n <> ALL ('{1,NULL}') OR n = ANY ('{}')
SELECT count(*) = ANY ('{}'), count(*) <> ALL ('{}') FROM samples
? => SELECT 1 = ANY ('{1,}')
? => SELECT 'a' = ANY ('{"a"b}')
? => SELECT 'a' = ANY ('a')
? => SELECT 1 = ANY ('{1.5}')
!ANY => SELECT 1 < ANY ('{1,2}')
!ANY => SELECT 1 = ALL ('{1,2}')
!array of arrays => SELECT 1 = ANY ('{{1},{2}}')
!ARRAY => SELECT 1 = ANY (ARRAY[ARRAY[1]])
!bounds => SELECT 1 = ANY ('[0:0]={1}')

-- JSON
SELECT id, metadata::jsonb ->> 'order', (metadata::json -> 'items' -> 0 ->> 'cents')::numeric FROM transfers ORDER BY timestamp
SELECT id FROM transfers WHERE metadata::jsonb @> '{"order": "A-1"}'
SELECT CASE WHEN metadata LIKE '{%' THEN metadata::jsonb ->> 'order' END AS o, sum(amount) FROM transfers GROUP BY o ORDER BY o
SELECT j::json, j::jsonb, j::json::jsonb, j::jsonb::json, j::json::json::text, j::jsonb::jsonb::text, json_typeof(j::json), jsonb_typeof(j::jsonb) FROM documents ORDER BY k
SELECT j::json -> 'a', j::json ->> 'a', j::json -> 0, j::json ->> 1, j::json -> -1, j::json ->> -9, j::json -> '0', j::json ->> '' FROM documents ORDER BY k
SELECT j::jsonb -> 'a', j::jsonb ->> 'a', j::jsonb -> 0, j::jsonb ->> 1, j::jsonb ->> -1, j::jsonb -> -9, j::jsonb -> '0', j::jsonb -> k, j::jsonb -> NULL::text FROM documents ORDER BY k
SELECT j::json #> '{a,b}', j::json #>> '{a,b,1}', j::json #> '{0}', j::json #>> ARRAY['-1', 'a'], json_extract_path(j::json, 'a'), json_extract_path_text(j::json, 'a', 'b', '0') FROM documents ORDER BY k
SELECT j::jsonb #> '{a,b}', j::jsonb #>> '{a,b,1}', j::jsonb #> '{0}', j::jsonb #>> '{-1,a}', j::jsonb #> '{" +1"}', j::jsonb #> '{a,NULL}', jsonb_extract_path(j::jsonb, 'a'), jsonb_extract_path_text(j::jsonb, 'a', 'b', '0') FROM documents ORDER BY k
SELECT j::jsonb ? 'a', j::jsonb ? '1', j::jsonb @> '1.0', j::jsonb @> '"a"', j::jsonb @> '{}', j::jsonb @> '[]', j::jsonb @> '[[2]]', j::jsonb @> '[2]', j::jsonb @> '{"a": {"b": [2]}}', j::jsonb @> '{"a": {"b": 2}}', j::jsonb @> '[{}]' FROM documents ORDER BY k
SELECT a.j::jsonb @> b.j::jsonb, a.j::jsonb <@ b.j::jsonb FROM documents a, documents b ORDER BY a.k, b.k
SELECT json_array_length('[1, [2, 3]]'::json), jsonb_array_length('[]'::jsonb), coalesce(NULL::jsonb, '{"b":1,"a":2}'), '{"a": null}'::jsonb -> 'a' IS NULL, '{"a": null}'::jsonb ->> 'a' IS NULL, '{"a": "b"}'::jsonb ->> 'a' || 'c' = 'bc'
SELECT '[1e400, -1.5E+308, 5e-324, 0e9, -0.00, 1.50e1, 12e-1]'::jsonb, '[1e400]'::jsonb @> '10e399', '550e8400'::jsonb ->> 'a'
? => SELECT '1e131072'::jsonb
? => SELECT '1e-16384'::jsonb
? => SELECT 'rent'::jsonb
? => SELECT '{"a": 1,}'::json
? => SELECT '01'::jsonb
? => SELECT ''::jsonb
? => SELECT '"\u0000"'::jsonb
? => SELECT '"\ud800"'::jsonb
? => SELECT '{"a": "\u0000", "a": 1}'::jsonb
? => SELECT jsonb_array_length('{}'::jsonb)
!JSON => SELECT '1.0'::jsonb = '1'::jsonb
!JSON => SELECT j::jsonb FROM documents ORDER BY 1
!JSON => SELECT DISTINCT j::jsonb FROM documents
!JSON => SELECT j::jsonb FROM documents UNION SELECT '1'::jsonb
!JSON => SELECT j::jsonb FROM documents INTERSECT SELECT '1'::jsonb
!JSON => SELECT count(*) FROM documents GROUP BY j::jsonb
!||(jsonb => SELECT '[1]'::jsonb || '[2]'
!-(jsonb => SELECT '{"a": 1}'::jsonb - 'a'
!::numeric(jsonb) => SELECT '1'::jsonb::numeric
!path => SELECT '1'::jsonb #>> '{}'

-- COPY
COPY (SELECT * FROM entries ORDER BY timestamp, account) TO STDOUT
COPY (SELECT * FROM transfers ORDER BY timestamp) TO STDOUT CSV HEADER
COPY (SELECT * FROM accounts ORDER BY id) TO STDOUT WITH BINARY
COPY (SELECT (SELECT sum(amount) FROM entries WHERE account = a.id) FROM accounts a ORDER BY id) TO STDOUT
COPY (SELECT *, n * 0.001, n * 10000, t::date, t - '2027-01-01', k > 2, k / 3::float8, NULL FROM samples ORDER BY k) TO STDOUT (FORMAT binary)
COPY (SELECT j::json, j::jsonb FROM documents ORDER BY k) TO STDOUT (FORMAT binary)
COPY (SELECT * FROM samples ORDER BY k) TO STDOUT (HEADER)
COPY (SELECT * FROM samples ORDER BY k) TO STDOUT (FORMAT 'text', DELIMITER ',', NULL 'abc', ENCODING 'UTF8')
COPY (SELECT * FROM samples ORDER BY k) TO STDOUT (FORMAT csv, HEADER false)
COPY (SELECT * FROM samples ORDER BY k) TO STDOUT (FORMAT csv, DELIMITER ' ', NULL 'abc', QUOTE '%', ESCAPE '_')
COPY (SELECT j, k AS "a,""b" FROM documents ORDER BY k) TO STDOUT WITH DELIMITER ';' NULL '-' CSV HEADER ESCAPE '\'
COPY (SELECT E'\b\f\n\r\t\\.|', 1 + 1) TO STDOUT (DELIMITER '|', HEADER true)
COPY (SELECT '\.') TO STDOUT CSV
COPY (SELECT 1 AS one WHERE false) TO STDOUT CSV HEADER
COPY (SELECT 1 WHERE false) TO STDOUT (FORMAT binary)
!FORCE_QUOTE => COPY (SELECT 1 AS one) TO STDOUT (FORMAT csv, FORCE_QUOTE (one))
!FORCE_QUOTE => COPY (SELECT 1 AS one) TO STDOUT (FORMAT csv, FORCE_QUOTE *)
!FORCE_QUOTE => COPY (SELECT 1 AS one) TO  STDOUT CSV FORCE  QUOTE *
!ENCODING => COPY (SELECT 1) TO STDOUT (ENCODING 'LATIN1')
!to_char => COPY (SELECT to_char(amount, '999') FROM entries) TO STDOUT

-- The session's time zone
!time zone => SET timezone = '+02'
SET timezone = 'America/New_York'
SELECT t, t::date, t::timestamp, t::text, t || '', concat(t), t::date::timestamptz, t::timestamp::timestamptz, (t AT TIME ZONE 'UTC')::timestamptz FROM samples ORDER BY k
SELECT t + interval '1 day', t - interval '1 day', interval '1 month -1 day 2 hours' + t, t - interval '1 month 1 day 00:30', t + interval '24 hours', t - '2027-01-01', t - date '2027-06-01' FROM samples ORDER BY k
SELECT date_trunc('day', t), date_trunc('hour', t), date_trunc('month', t::date), date_trunc('day', t, 'Asia/Tokyo'), date_bin('1 day', t, '2027-01-01'), extract(hour FROM t), extract(epoch FROM t), date_part('day', t), to_char(t, 'YYYY-MM-DD HH24:MI') FROM samples ORDER BY k
SELECT t >= '2027-01-01', t < date '2027-01-01', t = timestamp '2027-03-14 03:00', t = ANY ('{2027-11-07 01:30,2027-01-01}'), coalesce(t, date '2027-01-01'), (SELECT min(t)::date FROM samples), max(t::date) OVER (PARTITION BY t::date) FROM samples ORDER BY k
SELECT timestamptz '2027-03-14 02:30', timestamptz '2027-11-07 01:30', timestamptz '2027-01-01T00:00Z', to_timestamp('2027-07-01 12', 'YYYY-MM-DD HH24'), to_timestamp(1799000000), timestamp '2027-07-01' AT TIME ZONE 'UTC'
SELECT x FROM (VALUES (timestamptz '2027-01-01'), (timestamptz '2027-07-01')) v(x) UNION SELECT date '2027-02-01' ORDER BY 1
SELECT time::date, count(*), min(time) FROM entries WHERE time > current_date - 1 GROUP BY 1 ORDER BY 1
COPY (SELECT t FROM samples ORDER BY k) TO STDOUT
!not in UTC => SELECT age(t, '2020-01-01') FROM samples
!not in UTC => SELECT to_char(t, 'HH24 TZ') FROM samples
SET TIME ZONE 'Asia/Kolkata'
SELECT t, t::date, t::timestamp, t::text, t || '', concat(t), t::date::timestamptz, t::timestamp::timestamptz, (t AT TIME ZONE 'UTC')::timestamptz FROM samples ORDER BY k
SELECT t + interval '1 day', t - interval '1 day', interval '1 month -1 day 2 hours' + t, t - interval '1 month 1 day 00:30', t + interval '24 hours', t - '2027-01-01', t - date '2027-06-01' FROM samples ORDER BY k
SELECT date_trunc('day', t), date_trunc('hour', t), date_trunc('month', t::date), date_trunc('day', t, 'Asia/Tokyo'), date_bin('1 day', t, '2027-01-01'), extract(hour FROM t), extract(epoch FROM t), date_part('day', t), to_char(t, 'YYYY-MM-DD HH24:MI') FROM samples ORDER BY k
SET timezone = 'Etc/UTC'
SELECT t, t::date FROM samples ORDER BY k
