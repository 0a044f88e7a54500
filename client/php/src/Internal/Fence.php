<?php

declare(strict_types=1);

namespace Tidewater\Internal;

/**
 * The headers by which shards know a job that they have seen before. See docs/reference/http.md.
 *
 * @internal
 */
final class Fence
{
    private string $sender;
    private GivenUp $givenUp;
    private int|false|null $process = null;
    private int $used = 0;
    private bool $inDoubt = false;
    private float $clockOffset;

    public function __construct(private readonly bool $isLongLived)
    {
        $this->clockOffset = microtime(true) - Clock::now();
    }

    /** Sets aside serials for so many jobs, and gives the first. */
    public function reserve(int $count): int
    {
        // Under its parent's name, a forked child's job would get the answer to the parent's, and be lost.
        if ($this->process !== getmypid()) {
            $this->process = getmypid();
            $this->sender = bin2hex(random_bytes(8));
            $this->givenUp = new GivenUp();
        }
        $this->used += $count;
        return $this->used - $count + 1;
    }

    /** Those under the serials of `reserve`. Null if the sender's floor keeps their copies out. */
    public function givenUp(): ?GivenUp
    {
        return $this->isLongLived ? null : $this->givenUp;
    }

    /**
     * @param list<int> $serials they ascend, and no lower one awaits its result
     * @param int $resent how many jobs at the start may have been saved
     * @return array<string, int|string>
     */
    public function headersFor(array $serials, int $resent): array
    {
        $steps = [];
        foreach ($serials as $i => $serial) {
            $steps[] = $serial - ($serials[$i - 1] ?? 0);
        }
        while (count($steps) > 1 && end($steps) === 1) {
            array_pop($steps);
        }
        $this->inDoubt = $this->inDoubt || $resent > 0;
        return [
            'Tidewater-Sender' => $this->sender,
            'Tidewater-Serials' => implode(',', $steps),
            'Tidewater-Time' => (int) ((Clock::now() + $this->clockOffset) * 1000),
            ...($this->inDoubt ? ['Tidewater-Resent' => $resent] : []),
            ...($this->isLongLived ? [] : ['Tidewater-Short-Lived' => 'true']),
        ];
    }

    /** Goes by the node's clock from now on. */
    public function learn(string $millis): void
    {
        if (preg_match('/^\d{1,15}$/', $millis)) {
            $this->clockOffset = (int) $millis / 1000 - Clock::now();
        }
    }
}
