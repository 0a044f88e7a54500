<?php

declare(strict_types=1);

namespace Tidewater;

/** A job to enqueue. Times are in seconds. */
final class Job implements \JsonSerializable
{
    /** While a job with this ID is unfinished, enqueuing it again makes no second one. */
    public readonly string $id;

    /**
     * @param string $payload text or any bytes
     * @param bool $runAgain give the unfinished job with this ID this payload, and run it again if it has started
     * @param array<string, string> $headers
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
    ) {
        // The ID is chosen here so that every resend has the same one.
        $this->id = $id ?? bin2hex(random_bytes(16));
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
        ];
        return array_filter($form, fn (mixed $value): bool => $value !== null);
    }
}
