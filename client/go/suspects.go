package tidewater

import (
	"sync"
	"time"
)

// process is what the cluster needs to find the jobs that crash workers. A crash ends every client's workers,
// so this is the whole process's.
var process = crashWatch{queues: map[string]bool{}, turns: map[string]turn{}}

type crashWatch struct {
	mutex  sync.Mutex
	queues map[string]bool
	// turns has the suspects that are running, by lease.
	turns map[string]turn
}

type turn struct {
	dispatcher int64
	endsAt     time.Time
}

// countQueues gives the number of queues that the process has worked on, with this one.
func (c *crashWatch) countQueues(queue string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queues[queue] = true
	return len(c.queues)
}

// beginTurn returns false for a suspect that must go back, as one from another dispatcher has its turn.
func (c *crashWatch) beginTurn(job *delivery) bool {
	if job.TurnMillis == nil {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, other := range c.turns {
		if other.dispatcher != job.Dispatcher && other.endsAt.After(now) {
			return false
		}
	}
	c.turns[job.Lease] = turn{job.Dispatcher, now.Add(duration(*job.TurnMillis))}
	return true
}

func (c *crashWatch) endTurn(job *delivery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.turns, job.Lease)
}
