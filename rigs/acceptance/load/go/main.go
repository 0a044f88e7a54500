// go run . HTTP_SERVERS JOBS PAYLOAD_BYTES
//
// Times the Go client as it enqueues jobs and then works them off, and checks that each ran once, intact.
// The first of the two rounds warms up.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater"
)

const slots = 256

type load struct {
	client  *tidewater.Client
	queue   string
	jobs    int
	payload []byte
}

func main() {
	client := must(tidewater.New(tidewater.Config{Servers: strings.Split(os.Args[1], ",")}))
	defer client.Close()
	random := make([]byte, must(strconv.Atoi(os.Args[3])))
	must(rand.Read(random))
	payload := []byte(base64.StdEncoding.EncodeToString(random))[:len(random)]
	for _, round := range []string{"warm", "timed"} {
		l := load{client, fmt.Sprint(round, "-", time.Now().UnixMilli()), must(strconv.Atoi(os.Args[2])), payload}
		l.measure(round+" enqueue", l.enqueue)
		l.measure(round+" work", l.work)
	}
}

func (l load) measure(name string, step func()) {
	start, cpu := time.Now(), cpuTime()
	step()
	rate, each := float64(l.jobs)/time.Since(start).Seconds(), (cpuTime()-cpu)/time.Duration(l.jobs)
	fmt.Printf("%s: %.0f jobs/s, %d us of the client's CPU a job\n", name, rate, each.Microseconds())
}

func (l load) enqueue() {
	pendings := make(chan *tidewater.Pending, 4000)
	go func() {
		defer close(pendings)
		for i := 0; i < l.jobs; i++ {
			job := tidewater.NewJob{Queue: l.queue, Type: "load", ID: strconv.Itoa(i), Payload: l.payload}
			pendings <- l.client.Submit(context.Background(), job)
		}
	}()
	for pending := range pendings {
		must(pending.Wait())
	}
}

func (l load) work() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	runs := make([]atomic.Int32, l.jobs)
	var started atomic.Int64
	handle := func(_ context.Context, job *tidewater.Job) error {
		if bytes.Equal(job.Payload, l.payload) {
			runs[must(strconv.Atoi(job.ID))].Add(1)
		}
		if started.Add(1) == int64(l.jobs) {
			stop()
		}
		return nil
	}
	must(0, l.client.Work(ctx, tidewater.Worker{Queue: l.queue, Slots: slots, Fallback: handle}))
	for i := range runs {
		if count := runs[i].Load(); count != 1 {
			log.Fatalf("job %d ran %d times intact", i, count)
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
