package tidewater

import "encoding/json"

const (
	followUpsMax     = 100
	followUpBytesMax = 1 << 20
	// Far more than a valid job's other fields take.
	namesBytesMax = 64 << 10
)

// followUps are the jobs that a completion enqueues.
type followUps struct {
	encoded []json.RawMessage
	bytes   int
	problem *Error
}

// add also finds follow-ups that no cluster takes. A refusal of their request's size would pass for a proxy's.
func (f *followUps) add(job NewJob) {
	encoded, err := job.encode()
	f.encoded, f.problem = append(f.encoded, encoded), orDefault(f.problem, err)
	f.bytes += len(job.Payload)
	for name, value := range job.Headers {
		f.bytes += len(name) + len(value)
	}
	switch {
	case f.problem != nil:
	case len(f.encoded) > followUpsMax:
		f.problem = invalid("enqueue must have at most %d jobs", followUpsMax)
	case f.bytes > followUpBytesMax:
		f.problem = invalid("enqueue must have at most %d bytes of payloads and headers, got %d", followUpBytesMax, f.bytes)
	case len(job.Type)+len(job.ID)+len(job.Queue)+len(job.OrderKey)+len(job.Tenant)+len(job.Batch)+len(job.Priority) > namesBytesMax:
		f.problem = invalid("enqueue has a job whose names are too long")
	}
}
