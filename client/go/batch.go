package tidewater

import "context"

// So many parts may await their answers, after which [BatchWriter.Add] waits for the oldest.
const unansweredPartsMax = 4096

// A BatchWriter adds a batch's parts, and numbers them. Code that runs again, and adds the same parts in the same
// order to a final job with the same ID, fills the same batch. It is for one goroutine.
type BatchWriter struct {
	// FinalJob has the batch's handle.
	FinalJob Receipt

	client     *Client
	parts      int
	unanswered []*Pending
	// failure stays, so that no later call can pass over a part that was not saved.
	failure error
}

// Progress says how a batch's parts have ended.
type Progress struct {
	Parts, Completed, Dead, Cancelled int
}

// Batch saves a batch's final job, and gives the writer of its parts. Without Parts, the writer counts them.
func (c *Client) Batch(ctx context.Context, finalJob NewJob) (*BatchWriter, error) {
	finalJob.Parts = orDefault(finalJob.Parts, OpenParts)
	receipt, err := c.Enqueue(ctx, finalJob)
	if err != nil {
		return nil, err
	}
	if receipt.Batch == "" {
		return nil, invalid("the ID %q is held by a job that has no parts", receipt.ID)
	}
	return &BatchWriter{FinalJob: receipt, client: c}, nil
}

// Add starts the enqueue of the next part, which lasts until it has a result or ctx ends.
// It returns an error if an earlier part was not saved, as Finish then does too.
func (b *BatchWriter) Add(ctx context.Context, part NewJob) error {
	if b.awaitAllBut(unansweredPartsMax) == nil {
		b.unanswered = append(b.unanswered, b.client.Submit(ctx, b.numbered(part)))
	}
	return b.failure
}

// AddBatch adds a part that is the final job of a batch of its own.
func (b *BatchWriter) AddBatch(ctx context.Context, finalJob NewJob) (inner *BatchWriter, err error) {
	if b.failure == nil {
		inner, b.failure = b.client.Batch(ctx, b.numbered(finalJob))
	}
	return inner, b.failure
}

// Finish waits until every part is saved, and gives the batch its count. Without it an open batch only times out.
func (b *BatchWriter) Finish(ctx context.Context) error {
	if err := b.awaitAllBut(0); err != nil {
		return err
	}
	count := marshal(map[string]any{"batch": b.FinalJob.Batch, "parts": b.parts})
	_, err := b.client.producer.send(ctx, "", func() ([]byte, *Error) { return count, nil }).Wait()
	return err
}

func (b *BatchWriter) numbered(part NewJob) NewJob {
	part.Batch, part.Part = b.FinalJob.Batch, b.parts
	b.parts++
	return part
}

func (b *BatchWriter) awaitAllBut(count int) error {
	for ; b.failure == nil && len(b.unanswered) > count; b.unanswered = b.unanswered[1:] {
		_, b.failure = b.unanswered[0].Wait()
	}
	return b.failure
}
