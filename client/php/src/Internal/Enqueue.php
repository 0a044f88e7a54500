<?php

declare(strict_types=1);

namespace Tidewater\Internal;

use Tidewater\Failure;
use Tidewater\NotDone;
use Tidewater\Receipt;
use Tidewater\Unknown;

/**
 * One call's jobs, which are sent one batch at a time, and again until each has a result.
 *
 * @internal
 */
final class Enqueue
{
    private const BATCH_JOBS_MAX = 1000;

    /** Of a whole request. nginx allows this much, and a link that carries the largest job in time carries a batch. */
    private const BATCH_BYTES_MAX = (1 << 20) - 16;

    /** Shards remember a job for five minutes, and a try may take some of that to reach them. */
    private const RESEND_SECONDS_MAX = 180;

    private const JSON_FLAGS = JSON_THROW_ON_ERROR | JSON_UNESCAPED_SLASHES | JSON_UNESCAPED_UNICODE;

    /** @var array<int, string> the JSON of each job that has no result yet, by its serial */
    private array $open = [];

    /** @var array<int, Receipt|NotDone|Unknown> */
    private array $results = [];

    /**
     * By the calendar, which also counts the time for which the machine was suspended.
     *
     * @var array<int, float> for each open job that may be saved, when the first such try was sent
     */
    private array $doubtedAt = [];

    /** @var array<int, array<string, mixed>> by serial */
    private readonly array $jobs;

    private readonly float $deadline;

    /** Of the call's own jobs. Lower ones are those of earlier calls, which must apply first. */
    private readonly int $firstSerial;

    private string $trouble = '';

    /** @param list<array<string, mixed>> $jobs as the HTTP API takes them */
    public function __construct(
        private readonly Nodes $nodes,
        private readonly Fence $fence,
        array $jobs,
        float $timeout,
    ) {
        $this->deadline = Clock::now() + $timeout;
        $this->firstSerial = $fence->reserve(count($jobs));
        $bySerial = [];
        $earlier = $fence->givenUp()?->takeThoseBefore($jobs, microtime(true) - self::RESEND_SECONDS_MAX) ?? [];
        foreach ($earlier as $i => ['job' => $job, 'doubtedAt' => $doubtedAt]) {
            [$bySerial[$i], $this->doubtedAt[$i]] = [$job, $doubtedAt];
        }
        foreach ($jobs as $place => $job) {
            $bySerial[$this->firstSerial + $place] = $job;
        }
        $this->jobs = $bySerial;
        foreach ($this->jobs as $i => $job) {
            try {
                $this->open[$i] = json_encode($job, self::JSON_FLAGS);
            } catch (\JsonException $error) {
                $this->refuse($i, 'invalid', "the job cannot be written as JSON: {$error->getMessage()}");
            }
        }
    }

    /** @return list<Receipt|NotDone|Unknown> */
    public function run(): array
    {
        $jobsMax = self::BATCH_JOBS_MAX;
        $failures = 0;
        while ($this->hasJobsToSend()) {
            $batch = $this->nextBatch($jobsMax);
            if (!$this->try($batch)) {
                $jobsMax = intdiv(count($batch), 2);
                continue;
            }
            $jobsMax = min(2 * $jobsMax, self::BATCH_JOBS_MAX);
            if (array_intersect_key($batch, $this->open)) {
                $this->pause(++$failures);
            } else {
                $failures = 0;
            }
        }
        foreach (array_keys($this->open) as $i) {
            if (isset($this->doubtedAt[$i])) {
                $this->fence->givenUp()?->add($i, $this->jobs[$i], $this->doubtedAt[$i]);
            }
            $reason = isset($this->doubtedAt[$i]) ? 'unavailable' : 'unreachable';
            $this->refuse($i, $reason, "no try had a definite answer in time$this->trouble");
        }
        ksort($this->results);
        return array_values($this->results);
    }

    /** An earlier call's job that is too old to resend is dropped, and one of this call's ends it. */
    private function hasJobsToSend(): bool
    {
        foreach ($this->doubtedAt as $i => $sentAt) {
            if (microtime(true) - $sentAt >= self::RESEND_SECONDS_MAX) {
                if ($i >= $this->firstSerial) {
                    return false;
                }
                unset($this->open[$i], $this->doubtedAt[$i]);
            }
        }
        return $this->open && Clock::now() < $this->deadline;
    }

    /** The first few tries find a live node quickly, and later ones spare a cluster that is down. */
    private function pause(int $failures): void
    {
        $seconds = min(2, 0.01 * 2 ** $failures) * random_int(500, 1000) / 1000;
        usleep((int) (1e6 * max(0, min($seconds, $this->deadline - Clock::now()))));
    }

    /** @return array<int, string> */
    private function nextBatch(int $jobsMax): array
    {
        $batch = [];
        $bytes = 0;
        foreach ($this->open as $i => $json) {
            $bytes += strlen($json) + 1;
            if ($batch && ($bytes > self::BATCH_BYTES_MAX || count($batch) === $jobsMax)) {
                break;
            }
            $batch[$i] = $json;
        }
        return $batch;
    }

    /**
     * @param array<int, string> $batch
     * @return bool false if the batch was refused for what may be one job's fault
     */
    private function try(array $batch): bool
    {
        $serials = array_keys($batch);
        $sentAt = microtime(true);
        try {
            $results = $this->nodes->enqueue(
                array_values($batch),
                $this->fence->headersFor($serials, count(array_intersect_key($batch, $this->doubtedAt))),
                $this->deadline,
                fn (Response $response) => $this->fence->learn($response->headers['tidewater-time'] ?? ''),
            );
            $verdicts = array_map(self::verdictOf(...), $results);
        } catch (Failure $failure) {
            if (count($batch) > 1 && !$failure->isTransient() && in_array($failure->reason, ['invalid', 'too_large'])) {
                return false;
            }
            $verdicts = array_fill(0, count($batch), $failure);
        }
        foreach ($serials as $n => $i) {
            $this->conclude($i, $verdicts[$n], $sentAt);
        }
        return true;
    }

    /** @param array<string, mixed> $result */
    private static function verdictOf(array $result): Receipt|Failure
    {
        $status = $result['status'] ?? 'unknown';
        return match ($status) {
            'saved', 'duplicate' => new Receipt($result['id'], $status === 'duplicate', $result['batch'] ?? null),
            'invalid', 'quota_exhausted' => new NotDone($result['code'] ?? $status, $result['message'] ?? $status),
            default => new Unknown('unavailable', $result['message'] ?? 'a job had no result'),
        };
    }

    private function conclude(int $i, Receipt|Failure $verdict, float $sentAt): void
    {
        if ($verdict instanceof Receipt) {
            $this->settle($i, $verdict);
        } elseif (!$verdict->isTransient()) {
            $this->refuse($i, $verdict->reason, $verdict->getMessage());
        } else {
            if ($verdict instanceof Unknown) {
                $this->doubtedAt[$i] ??= $sentAt;
            }
            // A try that the deadline cut short says less than the one before it.
            if ($this->trouble === '' || Clock::now() < $this->deadline) {
                $this->trouble = ": {$verdict->getMessage()}";
            }
        }
    }

    /** An earlier try may have been saved, unless the job itself is invalid. */
    private function refuse(int $i, string $reason, string $message): void
    {
        $kind = isset($this->doubtedAt[$i]) && $reason !== 'invalid' ? Unknown::class : NotDone::class;
        $this->settle($i, new $kind($reason, $message, $this->jobs[$i]['id'] ?? null));
    }

    private function settle(int $i, Receipt|NotDone|Unknown $result): void
    {
        if ($i >= $this->firstSerial) {
            $this->results[$i] = $result;
        }
        unset($this->open[$i], $this->doubtedAt[$i]);
    }
}
