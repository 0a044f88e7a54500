<?php

declare(strict_types=1);

namespace Tidewater;

/**
 * Adds a batch's parts, and numbers them. Code that runs again, and adds the same parts in the same order to a final
 * job with the same ID, fills the same batch.
 */
final class BatchWriter
{
    private const UNSENT_PARTS_MAX = 1000;
    private const UNSENT_BYTES_MAX = 4 << 20;

    public readonly string $handle;
    public readonly Receipt $finalJob;

    /** @var list<array<string, mixed>> */
    private array $unsent = [];
    private int $unsentBytes = 0;
    private int $parts = 0;

    /** It stays, so that no later call can pass over a part that may be missing. */
    private ?\Throwable $failure = null;

    /**
     * @internal
     * @param \Closure(list<array<string, mixed>>): list<Receipt|NotDone|Unknown> $send
     * @param array<string, mixed> $finalJob
     */
    public function __construct(private readonly \Closure $send, array $finalJob)
    {
        [$this->finalJob] = $this->save([$finalJob + ['parts' => 'open']]);
        $this->handle = $this->finalJob->batch
            ?? throw new NotDone('invalid', 'id is held by a job that has no parts', $this->finalJob->id);
    }

    /**
     * Gives the part's number. Parts are sent in groups, and the last by `finish`.
     *
     * @throws NotDone|Unknown
     */
    public function add(Job $part): int
    {
        return $this->keepingFailure(function () use ($part): int {
            $this->unsent[] = $part->asPart($this->handle, $this->parts);
            $this->unsentBytes += strlen($part->payload);
            if (count($this->unsent) >= self::UNSENT_PARTS_MAX || $this->unsentBytes >= self::UNSENT_BYTES_MAX) {
                $this->flush();
            }
            return $this->parts++;
        });
    }

    /**
     * Adds a part that is the final job of a batch of its own.
     *
     * @throws NotDone|Unknown
     */
    public function addBatch(Job $finalJob): self
    {
        return $this->keepingFailure(fn () => new self($this->send, $finalJob->asPart($this->handle, $this->parts++)));
    }

    /**
     * Returns once every part is saved, and the batch has its count. Without this an open batch only times out.
     *
     * @throws NotDone|Unknown
     */
    public function finish(): void
    {
        $this->keepingFailure($this->flush(...));
        $this->save([['batch' => $this->handle, 'parts' => $this->parts]]);
    }

    private function flush(): void
    {
        [$parts, $this->unsent, $this->unsentBytes] = [$this->unsent, [], 0];
        $this->save($parts);
    }

    /**
     * @template T
     * @param \Closure(): T $step
     * @return T
     */
    private function keepingFailure(\Closure $step): mixed
    {
        try {
            return $this->failure ? throw $this->failure : $step();
        } catch (\Throwable $failure) {
            throw $this->failure = $failure;
        }
    }

    /**
     * @param list<array<string, mixed>> $forms
     * @return list<Receipt>
     */
    private function save(array $forms): array
    {
        return array_map(fn ($result) => $result instanceof Receipt ? $result : throw $result, ($this->send)($forms));
    }
}
