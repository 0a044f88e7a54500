<?php

declare(strict_types=1);

namespace Tidewater;

/** A job to enqueue. Times are in seconds. */
final class Job implements \JsonSerializable
{
    /** While a job with this ID is unfinished, enqueuing it again makes no second one. */
    public readonly string $id;

    private readonly bool $isNamed;

    /**
     * @param string $payload text or any bytes
     * @param bool $runAgain give the unfinished job with this ID this payload, and run it again if it has started
     * @param array<string, string> $headers
     * @param ?float $maxDelay with $runAgain: edits put it off no later than so long after the first that has not run
     * @param ?int $parts makes it a batch's final job, which awaits so many parts. Client::batch numbers them for you
     * @param bool $afterFinished a final job runs however its parts ended. Otherwise all must be completed
     */
    public function __construct(
        public readonly string $type,
        public readonly string $payload = '',
        ?string $id = null,
        public readonly ?string $queue = null,
        public readonly ?float $delay = null,
        public readonly ?\DateTimeInterface $dueAt = null,
        public readonly ?float $expiresIn = null,
        public readonly ?Priority $priority = null,
        public readonly ?string $tenant = null,
        public readonly ?string $orderKey = null,
        public readonly bool $runAgain = false,
        public readonly array $headers = [],
        public readonly ?float $maxDelay = null,
        public readonly ?int $parts = null,
        public readonly bool $afterFinished = false,
        public readonly ?float $partsTimeout = null,
    ) {
        // The ID is chosen here so that every resend has the same one.
        $this->id = $id ?? bin2hex(random_bytes(16));
        $this->isNamed = $id !== null;
    }

    /**
     * A part's ID is made from its number, so it leaves out a generated one.
     *
     * @internal
     * @return array<string, mixed>
     */
    public function asPart(string $batch, int $part): array
    {
        return [...$this->jsonSerialize(), 'id' => $this->isNamed ? $this->id : null, ...compact('batch', 'part')];
    }

    /** @return array<string, mixed> the job as the HTTP API takes it */
    public function jsonSerialize(): array
    {
        $isText = preg_match('//u', $this->payload) === 1;
        $dueAt = $this->dueAt ? $this->dueAt->getTimestamp() * 1000 + ceil($this->dueAt->format('u') / 1000) : null;
        $form = [
            'id' => $this->id,
            'type' => $this->type,
            'queue' => $this->queue,
            'payload' => $isText ? $this->payload : null,
            'payload_base64' => $isText ? null : base64_encode($this->payload),
            'delay_ms' => $this->delay === null ? null : ceil($this->delay * 1000),
            'due_at_ms' => $dueAt,
            'expires_in_ms' => $this->expiresIn === null ? null : ceil($this->expiresIn * 1000),
            'priority' => $this->priority,
            'tenant' => $this->tenant,
            'order_key' => $this->orderKey,
            'if_running' => $this->runAgain ? 'run_again' : null,
            'headers' => $this->headers ? (object) $this->headers : null,
            'max_delay_ms' => $this->maxDelay === null ? null : ceil($this->maxDelay * 1000),
            'parts' => $this->parts,
            'after' => $this->afterFinished ? 'finished' : null,
            'parts_timeout_ms' => $this->partsTimeout === null ? null : ceil($this->partsTimeout * 1000),
        ];
        return array_filter($form, fn (mixed $value): bool => $value !== null);
    }
}
