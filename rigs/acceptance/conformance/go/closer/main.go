// The Go client's part in HttpWorkerCloseTest.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"conformance/support"
	"tidewater"
)

func main() {
	client := support.Must(tidewater.New(tidewater.Config{Servers: os.Args[1:]}))
	idle, stopIdle := context.WithCancel(context.Background())
	defer stopIdle()
	runs := 0
	count := func(context.Context, *tidewater.Job) error {
		// The second job starts after the first one's outcome was handed in.
		if runs++; runs == 2 {
			stopIdle()
		}
		return nil
	}
	go func() {
		log.Fatal(client.Work(context.Background(), tidewater.Worker{Queue: "busy", Slots: 1, Fallback: count}))
	}()
	if err := client.Work(idle, tidewater.Worker{Queue: "idle", Fallback: count}); err != nil {
		log.Fatal(err)
	}
	fmt.Println("closed idle")
}
