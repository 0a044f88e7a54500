package tidewater

import (
	"context"
	"time"
)

// millis rounds up, so that a wait is never shorter than was asked for.
func millis(d time.Duration) int64 {
	if d%time.Millisecond > 0 {
		return d.Milliseconds() + 1
	}
	return d.Milliseconds()
}

// duration caps a policy's longest times at a century, which a Duration can hold.
func duration(millis int64) time.Duration {
	return time.Duration(least(millis, 100*365*86_400_000)) * time.Millisecond
}

// sleep returns false if ctx has ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// pause is the wait after so many failed tries. The first few find a live node quickly,
// and later ones spare a cluster that is down.
func pause(failures int) time.Duration {
	longest := least(10*time.Millisecond<<least(failures, 8), 2*time.Second)
	return longest/2 + time.Duration(randomBelow(int(longest/2)))
}

func least[T ~int | ~int64](a, b T) T {
	if b < a {
		return b
	}
	return a
}
