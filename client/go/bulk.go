package tidewater

import (
	"context"
	"sync"
	"time"
)

// A Bulk runs several jobs of one type in one call. Each job keeps its own lease, slot and outcome.
type Bulk struct {
	// Max is the most jobs in a call.
	Max int
	// Wait is how long a job waits for its call to fill.
	Wait time.Duration
	// Handler is like a [Handler]. What it returns counts for each job whose Err it has not set.
	// Its context ends once that of every job would have.
	Handler func(ctx context.Context, jobs []*Job) error
}

// A group has the jobs of a type that wait for a call.
type group struct {
	Bulk
	grace context.Context

	mutex   sync.Mutex
	members []*member
}

type member struct {
	// mayStartUntil is when the job needs its next check.
	mayStartUntil time.Time
	owesStart     bool
	place         chan place
}

// A place is what ends a member's wait. With neither field, it needs a check, and then joins again.
type place struct {
	start starter
	// next is where the jobs of a call that is due meet again, once they have told of their starts.
	next *group
}

// join waits for a place in a call, which begins once it is full or a member's dueAt has come.
// It gives an empty one if stop ends, or if mayStartUntil or renewAt comes first.
func (g *group) join(stop context.Context, dueAt, mayStartUntil, renewAt time.Time, owesStart bool) place {
	self := &member{mayStartUntil, owesStart, make(chan place, 1)}
	g.mutex.Lock()
	if g.members = append(g.members, self); len(g.members) == g.Max {
		g.beginCall()
	}
	g.mutex.Unlock()

	timer := time.NewTimer(least(time.Until(dueAt), least(time.Until(mayStartUntil), time.Until(renewAt))))
	defer timer.Stop()
	select {
	case given := <-self.place:
		return given
	case <-timer.C:
	case <-stop.Done():
	}

	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(self.place) == 0 && stop.Err() == nil && !time.Now().Before(dueAt) {
		g.beginCall()
	}
	if len(self.place) > 0 {
		return <-self.place
	}
	for i, other := range g.members {
		if other == self {
			g.members = append(g.members[:i], g.members[i+1:]...)
			break
		}
	}
	return place{}
}

// beginCall empties the group. If the process has stood still, some members may no longer start, and get no place.
func (g *group) beginCall() {
	var starting []*member
	now, anyOwesStart := time.Now(), false
	for _, each := range g.members {
		if now.After(each.mayStartUntil) {
			each.place <- place{}
		} else {
			starting, anyOwesStart = append(starting, each), anyOwesStart || each.owesStart
		}
	}
	g.members = nil
	if len(starting) == 0 {
		return
	}
	// A job that had told of its start while it waited could no longer expire.
	if anyOwesStart {
		next := &group{Bulk: Bulk{Max: len(starting), Wait: stragglerTime, Handler: g.Handler}, grace: g.grace}
		for _, each := range starting {
			each.place <- place{next: next}
		}
		return
	}

	seats := make([]seat, len(starting))
	var seated sync.WaitGroup
	seated.Add(len(seats))
	for i, each := range starting {
		own := &seats[i]
		each.place <- place{start: func(ctx context.Context, job *Job, ended func(outcome)) {
			*own = seat{ctx, job, ended}
			seated.Done()
		}}
	}
	go func() {
		seated.Wait()
		g.call(seats)
	}()
}

// A seat is one job's part in a call.
type seat struct {
	ctx   context.Context
	job   *Job
	ended func(outcome)
}

func (g *group) call(seats []seat) {
	ctx, stopHandler := context.WithCancel(g.grace)
	go func() {
		defer stopHandler()
		for _, each := range seats {
			<-each.ctx.Done()
		}
	}()
	jobs := make([]*Job, len(seats))
	for i, each := range seats {
		jobs[i] = each.job
	}
	call(ctx, g.Handler, jobs, func(ends []outcome) {
		for i, each := range seats {
			each.ended(ends[i])
		}
	})
}
