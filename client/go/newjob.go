package tidewater

import (
	"encoding/json"
	"time"
	"unicode/utf8"
)

// More than any job that a node takes, whose payload grows by a third in base64.
const encodedJobBytesMax = 2 << 20

// A Priority puts a job before or after others of its type, or of its shared limit.
type Priority string

// The priorities. A job that names none is Normal.
const (
	High   Priority = "high"
	Normal Priority = "normal"
	Low    Priority = "low"
)

// A NewJob is a job to enqueue. Only Type is required.
type NewJob struct {
	Type string
	// Payload holds up to 1 MiB.
	Payload []byte
	// ID is generated if it is empty. While a job with this ID is unfinished, enqueuing it again makes no second one.
	ID string
	// Queue is "default" if it is empty.
	Queue string
	// The job is due after Delay or at DueAt, whichever is later.
	Delay time.Duration
	DueAt time.Time
	// ExpiresIn makes the job a dead letter if it has not started so long after it fell due.
	ExpiresIn time.Duration
	// RunAgain gives the unfinished job with this ID the new payload, and runs it again if it has started.
	RunAgain bool
	// MaxDelay bounds RunAgain: further edits put the job off no later than so long after the first that has not run.
	MaxDelay time.Duration
	// OrderKey makes a queue's jobs with one key start in the order in which they were saved, one at a time.
	OrderKey string
	// Tenant names whose job it is. Within a type, tenants with due jobs take turns.
	Tenant   string
	Priority Priority
	Headers  map[string]string

	// Parts makes it a batch's final job, which awaits so many parts, or [OpenParts]. [Client.Batch] numbers them.
	Parts int
	// AfterFinished has a final job run however its parts ended. Otherwise all must be completed.
	AfterFinished bool
	// PartsTimeout makes a final job a dead letter if it has awaited its parts so long. The default is seven days.
	PartsTimeout time.Duration
	// Batch is a handle, which makes the job that batch's part with the number Part. It then takes no ID.
	Batch string
	Part  int
}

// OpenParts stands for a count of parts that is given later.
const OpenParts = -1

// A Receipt says that a job is saved.
type Receipt struct {
	// ID includes any order key.
	ID string
	// Duplicate says that the cluster already had a job with this ID.
	Duplicate bool
	// Batch is the handle of a final job's batch.
	Batch string
}

func (job NewJob) encode() ([]byte, *Error) {
	// JSON would replace such bytes, and so could make two IDs one.
	texts := []string{job.Type, job.ID, job.Queue, job.OrderKey, job.Tenant}
	for name, value := range job.Headers {
		texts = append(texts, name, value)
	}
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return nil, invalid("names and headers must be UTF-8, got %.100q", text)
		}
	}
	form := struct {
		ID        string            `json:"id,omitempty"`
		Type      string            `json:"type"`
		Queue     string            `json:"queue,omitempty"`
		Payload   []byte            `json:"payload_base64,omitempty"`
		Delay     int64             `json:"delay_ms,omitempty"`
		DueAt     int64             `json:"due_at_ms,omitempty"`
		ExpiresIn int64             `json:"expires_in_ms,omitempty"`
		IfRunning string            `json:"if_running,omitempty"`
		OrderKey  string            `json:"order_key,omitempty"`
		Tenant    string            `json:"tenant,omitempty"`
		Priority  Priority          `json:"priority,omitempty"`
		Headers   map[string]string `json:"headers,omitempty"`
		MaxDelay  int64             `json:"max_delay_ms,omitempty"`
		Parts     any               `json:"parts,omitempty"`
		After     string            `json:"after,omitempty"`
		Timeout   int64             `json:"parts_timeout_ms,omitempty"`
		Batch     string            `json:"batch,omitempty"`
		Part      *int              `json:"part,omitempty"`
	}{
		ID: job.ID, Type: job.Type, Queue: job.Queue, Payload: job.Payload,
		Delay: millis(job.Delay), ExpiresIn: millis(job.ExpiresIn),
		OrderKey: job.OrderKey, Tenant: job.Tenant, Priority: job.Priority, Headers: job.Headers,
		MaxDelay: millis(job.MaxDelay), Timeout: millis(job.PartsTimeout), Batch: job.Batch,
	}
	if job.Parts == OpenParts {
		form.Parts = "open"
	} else if job.Parts != 0 {
		form.Parts = job.Parts
	}
	if job.AfterFinished {
		form.After = "finished"
	}
	if job.Batch != "" || job.Part != 0 {
		form.Part = &job.Part
	}
	if !job.DueAt.IsZero() {
		form.DueAt = job.DueAt.Add(time.Millisecond - 1).UnixMilli()
	}
	if job.RunAgain {
		form.IfRunning = "run_again"
	}
	encoded := marshal(form)
	if len(encoded) > encodedJobBytesMax {
		return nil, invalid("the job is too large: its payload and headers may take 1 MiB")
	}
	return encoded, nil
}

// marshal is for this package's forms, which hold nothing that JSON cannot write.
func marshal(form any) []byte {
	encoded, err := json.Marshal(form)
	if err != nil {
		panic(err)
	}
	return encoded
}
