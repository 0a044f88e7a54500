// Enqueues a workspace's history at a low priority. Run it as: go run . 127.0.0.1:7401 WORKSPACE
package main

import (
	"context"
	"fmt"
	"log"
	"net/url"
	"os"
	"strings"

	"tidewater"
)

// importHistory returns nil once every job is saved. After an error, call it again.
func importHistory(ctx context.Context, client *tidewater.Client, workspace string, messages []string) error {
	var saving []*tidewater.Pending
	for i, message := range messages {
		saving = append(saving, client.Submit(ctx, tidewater.NewJob{
			Type: "index", Queue: "search", Payload: []byte(message),
			ID: url.QueryEscape(workspace) + "/" + message, Tenant: workspace, Priority: tidewater.Low,
		}))
		if len(saving) == 5000 || i == len(messages)-1 {
			for _, pending := range saving {
				if _, err := pending.Wait(); err != nil {
					return err
				}
			}
			saving = nil
		}
	}
	return nil
}

func main() {
	client, err := tidewater.New(tidewater.Config{Servers: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	var messages []string
	for number := 1; number <= 6000; number++ {
		messages = append(messages, fmt.Sprint("message-", number))
	}
	if err := importHistory(context.Background(), client, os.Args[2], messages); err != nil {
		log.Fatal(err)
	}
}
