<?php

declare(strict_types=1);

namespace Tidewater;

/** What an enqueue throws. */
abstract class Failure extends \RuntimeException
{
    /** @param string $reason a code such as "invalid", "quota_exhausted" or "unreachable" */
    public function __construct(public readonly string $reason, string $message, public readonly ?string $jobId = null)
    {
        parent::__construct($message);
    }

    /** Whether another try may end otherwise. */
    public function isTransient(): bool
    {
        return $this instanceof Unknown || $this->reason === 'unreachable';
    }
}
