<?php

declare(strict_types=1);

namespace Tidewater\Internal;

/**
 * The jobs whose calls ended with no answer, and of which a node may still hold a copy.
 *
 * Shards keep no floor for a short-lived sender, so nothing would stop such a copy from applying after a later job of
 * its ID or order key. That job's call therefore sends it again first. Then the copy is known, and has no effect.
 *
 * @internal
 */
final class GivenUp
{
    /** @var array<int, array{job: array<string, mixed>, doubtedAt: float}> by serial */
    private array $jobs = [];

    /** @param array<string, mixed> $job */
    public function add(int $serial, array $job, float $doubtedAt): void
    {
        $this->jobs[$serial] = compact('job', 'doubtedAt');
    }

    /**
     * Hands over those that must apply before these jobs, and forgets those that were first sent before that time.
     *
     * @param list<array<string, mixed>> $later
     * @return array<int, array{job: array<string, mixed>, doubtedAt: float}> by serial, ascending
     */
    public function takeThoseBefore(array $later, float $sentSince): array
    {
        $this->jobs = array_filter($this->jobs, fn (array $each): bool => $each['doubtedAt'] > $sentSince);
        $lines = $this->jobs ? array_flip(array_map(self::lineOf(...), $later)) : [];
        $taken = array_filter($this->jobs, fn (array $each): bool => isset($lines[self::lineOf($each['job'])]));
        $this->jobs = array_diff_key($this->jobs, $taken);
        ksort($taken);
        return $taken;
    }

    /**
     * The same for jobs that must apply in order.
     *
     * @param array<string, mixed> $job
     */
    private static function lineOf(array $job): string
    {
        // A whole ID includes its job's order key, and starts with that key's length in bytes.
        $isWhole = preg_match('/^~([0-9a-f]{2})[0-9a-f]{6}~(.+)/s', $job['id'] ?? '', $found);
        $orderKey = $job['order_key'] ?? ($isWhole ? substr($found[2], 0, (int) hexdec($found[1])) : null);
        $name = $orderKey ?? [$job['id'] ?? null, $job['batch'] ?? null, $job['part'] ?? null];
        return serialize([$job['queue'] ?? 'default', $name]);
    }
}
