// Package tidewater enqueues and runs Tidewater jobs over HTTP.
//
// A [Client] saves jobs with [Client.Enqueue] or [Client.Submit], and runs them with [Client.Work].
// The manual's page for it is docs/using/go-client.md.
package tidewater

import (
	"context"
	"crypto/tls"
	"time"
)

// Config says how to reach a cluster. Only Servers is required.
type Config struct {
	// Servers are the HTTP addresses of several nodes, such as "10.0.0.1:7401" or "https://example.com/queue".
	Servers []string
	// Token is the secret of a token, where the cluster has tokens.
	Token string
	// CAFile has the authority that signed the nodes' certificates. Each new connection reads it again.
	// With it, nothing is sent in clear.
	CAFile string
	// TLS can name that authority instead, or add to CAFile. With it too, nothing is sent in clear.
	TLS *tls.Config
	// Timeout is how long an enqueue is tried, unless its context ends sooner. The default is a minute.
	Timeout time.Duration
}

// A Client talks to one cluster. One is enough for a process, and goroutines may share it.
type Client struct {
	nodes    *nodes
	producer *producer
	reporter *reporter
}

// New checks the configuration and returns a client, which connects when it is first used.
func New(config Config) (*Client, error) {
	if config.Timeout < 0 {
		return nil, invalid("Timeout must not be negative, got %v", config.Timeout)
	}
	nodes, err := newNodes(config)
	if err != nil {
		return nil, err
	}
	timeout := orDefault(config.Timeout, time.Minute)
	return &Client{nodes, startProducer(nodes, timeout), newReporter(nodes)}, nil
}

// Enqueue returns once the job is saved. Any error is an [*Error].
// Jobs that goroutines enqueue at the same time share a request.
func (c *Client) Enqueue(ctx context.Context, job NewJob) (Receipt, error) {
	return c.Submit(ctx, job).Wait()
}

// Submit starts an enqueue, which lasts until it has a result or ctx ends. Jobs apply in the order of the calls.
// It blocks only while a few thousand earlier jobs await their results.
func (c *Client) Submit(ctx context.Context, job NewJob) *Pending {
	return c.producer.submit(ctx, job)
}

// Close waits for the results of all enqueues, and refuses further calls.
// It does not stop a worker, whose handlers may enqueue, so call it after [Client.Work] has returned.
func (c *Client) Close() {
	c.producer.close()
	c.nodes.http.CloseIdleConnections()
}

func orDefault[T comparable](value, fallback T) T {
	var zero T
	if value == zero {
		return fallback
	}
	return value
}
