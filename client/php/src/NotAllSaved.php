<?php

declare(strict_types=1);

namespace Tidewater;

/** Some of several jobs are not known to be saved. */
final class NotAllSaved extends Failure
{
    /** @param list<Receipt|NotDone|Unknown> $results one for each job, in their order */
    public function __construct(public readonly array $results)
    {
        $failures = array_values(array_filter($results, fn (object $result): bool => $result instanceof Failure));
        [$first] = $failures;
        $counts = count($failures) . ' of ' . count($results);
        parent::__construct($first->reason, "$counts jobs failed, the first as: {$first->getMessage()}", $first->jobId);
    }
}
