package bench

import "fmt"

// Job names periodic work beside the transactions of WorkloadCustomer. Each has a connection of its own, and counts as no commit.
type Job string

// The jobs.
const (
	// JobRetention deletes the events before the newest Options.RowCount, up to retentionRowCount in one transaction.
	JobRetention Job = "retention"
	// JobReport joins reportAccountCount accounts with their events, and checks the result.
	JobReport Job = "report"
)

const (
	retentionRowCount  = 1000
	reportAccountCount = 100
)

// expiredTableScript creates the totals of the deleted events, so that the verification still covers every commit.
const expiredTableScript = `CREATE TABLE IF NOT EXISTS expired(id INTEGER PRIMARY KEY, row_count, key_sum, payload_hash_sum, key_hash_sum);
	INSERT OR IGNORE INTO expired VALUES (0, 0, 0, 0, 0);`

// ListJobs returns the jobs that run beside each database's transactions.
func (o *Options) ListJobs() []Job {
	if o.JobInterval == 0 {
		return nil
	}
	return []Job{JobRetention, JobReport}
}

// formatJobScript returns statements whose parameter 1 is an account's ID. A query returns "ok" if its check has passed.
func (o *Options) formatJobScript(job Job) string {
	if job == JobRetention {
		isExpired := fmt.Sprintf("event.id <= min((SELECT max(id) FROM event) - %d, (SELECT min(id) FROM event) + %d)", o.RowCount, retentionRowCount-1)
		return fmt.Sprintf(`BEGIN IMMEDIATE;
			UPDATE expired SET (row_count, key_sum, payload_hash_sum, key_hash_sum) = (SELECT row_count + count(*), key_sum + ifnull(sum(account_id), 0),
				payload_hash_sum + ifnull(sum(hash(payload)), 0), key_hash_sum + ifnull(sum(hash(account_id)), 0) FROM event WHERE %[1]s);
			DELETE FROM event WHERE %[1]s;
			COMMIT`, isExpired)
	}
	// Each increment has added an event after the first RowCount, and the retention deletes those last.
	return fmt.Sprintf(`SELECT iif(ifnull(sum(added_count > increment_count OR added_count < increment_count AND (SELECT min(id) FROM event) <= %[1]d + 1), 0) = 0,
			'ok', 'an account and its events differ')
		FROM (SELECT counter - %[2]d AS increment_count, count(event.id) FILTER (WHERE length(event.payload) = %[3]d AND event.id > %[1]d) AS added_count
			FROM account LEFT JOIN event ON account_id = account.id WHERE account.id BETWEEN ?1 AND ?1 + %[4]d GROUP BY account.id)`,
		o.RowCount, counterBase, payloadSize, reportAccountCount-1)
}
