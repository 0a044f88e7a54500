package tidewater

import "time"

const (
	// The rest of the second is for getting the handler going.
	freshTime   = 750 * time.Millisecond
	checkJitter = 100 * time.Millisecond
)

// freshness is how lately a leased job is known to have been unfinished. No job may start over a second after
// its completion or cancel was confirmed, so one that is not fresh is checked with the cluster first.
type freshness struct {
	until time.Time
	// The job expires somewhere between these two, as its delivery took an unknown time.
	mayExpireAt, expiredAt time.Time
	lastChecks             [3]time.Duration
}

func newFreshness(leasedAt time.Time, startWithinMillis *int64) freshness {
	within := duration(1 << 62)
	if startWithinMillis != nil {
		within = duration(*startWithinMillis)
	}
	return freshness{until: leasedAt.Add(freshTime), mayExpireAt: leasedAt.Add(within), expiredAt: time.Now().Add(within)}
}

// left is how much longer the job may start with no check.
func (f *freshness) left() time.Duration {
	return least(time.Until(f.until), time.Until(f.mayExpireAt))
}

func (f *freshness) hasExpired() bool { return time.Now().After(f.expiredAt) }

// checked notes that the cluster has confirmed the lease.
func (f *freshness) checked(askedAt time.Time) {
	f.lastChecks = [3]time.Duration{time.Since(askedAt), f.lastChecks[0], f.lastChecks[1]}
	// Three slow checks running show a way that allows no quicker, and jobs must still start.
	quickest := least(f.lastChecks[0], least(f.lastChecks[1], f.lastChecks[2]))
	f.until = askedAt.Add(freshTime)
	if quickest+checkJitter > freshTime {
		f.until = askedAt.Add(quickest + checkJitter)
	}
	// A check that passed after that time shows that the delivery was sent later than was feared.
	if !askedAt.Before(f.mayExpireAt) {
		f.mayExpireAt = f.expiredAt
	}
}
