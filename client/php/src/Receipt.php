<?php

declare(strict_types=1);

namespace Tidewater;

/** Says that a job is saved. */
final class Receipt
{
    /**
     * @param string $id it includes any order key
     * @param bool $isDuplicate whether a job with this ID was there already, perhaps from an earlier try
     * @param ?string $batch the handle of a final job's batch
     */
    public function __construct(
        public readonly string $id,
        public readonly bool $isDuplicate,
        public readonly ?string $batch = null,
    ) {
    }
}
