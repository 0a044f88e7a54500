// The Go client's bulk worker in GoClientTest. It takes SERVER QUEUE MAX WAIT_MS LEASE_MS.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"conformance/support"
	"tidewater"
)

func main() {
	client := support.Must(tidewater.New(tidewater.Config{Servers: os.Args[1:2]}))
	bulk := tidewater.Bulk{Max: support.Number(os.Args[3]), Wait: support.Millis(os.Args[4]), Handler: handle}
	log.Fatal(client.Work(context.Background(), tidewater.Worker{
		Queue: os.Args[2],
		Lease: support.Millis(os.Args[5]),
		Bulk:  map[string]tidewater.Bulk{"t": bulk},
	}))
}

func handle(_ context.Context, jobs []*tidewater.Job) error {
	fmt.Println("call", len(jobs))
	for _, job := range jobs {
		fmt.Println("start", job.ID, job.Attempt)
		if job.ID == "dies" {
			job.Err = tidewater.Permanent(errors.New("its own"))
		}
	}
	return nil
}
