openapi: 3.0.3
info:
  title: Tidewater
  version: 0.5.0
  description: Any node takes any request. A body is JSON of at most 16 MiB, whatever its Content-Type.
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
security: [{}, {token: []}]
paths:
  /v1/jobs:
    post:
      operationId: enqueue
      summary: Enqueue jobs
      parameters:
        - {name: traceparent, in: header, description: Copied to each job that has none, schema: {type: string}}
        - {name: Tidewater-Trace, in: header, description: Keeps the request's traceparent from being copied to its jobs, schema: {type: string, enum: [per-job]}}
        - {name: Tidewater-Sender, in: header, description: A random name for this producer. With it a resend has no second effect, schema: {type: string, pattern: "^[0-9a-fA-F]{16}$"}}
        - {name: Tidewater-Serials, in: header, description: "The first job's serial, then the step to each next job's, separated by commas. Steps that are left out are 1", schema: {type: string}}
        - {name: Tidewater-Resent, in: header, description: How many of the first jobs may have been saved by an earlier try. Sent once any try has had no definite answer, schema: {type: integer, minimum: 0}}
        - {name: Tidewater-Short-Lived, in: header, description: "The sender ends with its web request. Shards record its jobs on disk, and it takes none of their room for senders", schema: {type: string, enum: ["true"]}}
        - {name: Tidewater-Time, in: header, description: When this try was sent. One that is over a minute old gets 408. The reply then has the node's time, schema: {type: integer, format: int64}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [jobs]
              properties:
                jobs: {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/NewJob"}, description: "A node also takes an item with only batch and parts, which does what a PUT of that batch does"}
      responses:
        "200": {$ref: "#/components/responses/Enqueued"}
        "400": {$ref: "#/components/responses/Enqueued"}
        "403": {$ref: "#/components/responses/Enqueued"}
        "503": {$ref: "#/components/responses/Enqueued"}
        "507": {$ref: "#/components/responses/Enqueued"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      - {name: queue, in: query, description: Needed if several queues have this ID. Without it that is a 409 which names them, schema: {type: string}}
      - {name: order_key, in: query, description: Needed for a job with an order key unless the ID is its whole one, schema: {type: string}}
    get:
      operationId: getJob
      summary: The unfinished job with this ID, else the latest that is dead or has finished under keep_finished_ms
      parameters:
        - {name: wait_ms, in: query, description: "Wait so long, up to five minutes, for the job to finish or die", schema: {type: integer, minimum: 0}}
        - {name: key, in: query, description: "The job with this key, even if a later one has its ID", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/StoredJob"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelJob
      summary: Cancel the unfinished job with this ID
      parameters:
        - {name: key, in: query, description: "Only if the job has this key, so that a repeat spares a later job with the ID", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/StoredJob"}
        default: {$ref: "#/components/responses/Error"}
  /v1/batches/{batch}:
    parameters:
      - {name: batch, in: path, required: true, description: The handle that the final job's enqueue gave, schema: {type: string}}
    get:
      operationId: getBatch
      summary: The batch's final job with its progress, while that is unfinished or dead
      responses:
        "200": {$ref: "#/components/responses/StoredJob"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: closeBatch
      summary: Give an open batch its count. A repeat gets 404 once the final job has finished
      requestBody:
        required: true
        content: &partCount
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [parts]
              properties:
                parts: {type: integer, minimum: 0, maximum: 10000000}
      responses:
        "200":
          description: The batch has this count
          content: *partCount
        default: {$ref: "#/components/responses/Error"}
  /v1/leases:
    post:
      operationId: lease
      summary: Lease jobs, as soon as there is one
      parameters:
        - {name: Tidewater-Poll, in: header, description: A random name by which this wait can be ended, schema: {type: string}}
        - {name: Tidewater-Poll-Max-Ms, in: header, description: A proxy's cap on wait_ms, schema: {type: integer, minimum: 1}}
        - {name: Tidewater-Queues, in: header, description: How many queues this process works on. Only for a named worker that extends all its leases, schema: {type: integer, minimum: 1}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                queue: {type: string, default: default}
                types: {type: array, minItems: 1, items: {type: string}, description: All if absent}
                worker: {type: string, maxLength: 64, description: What listings call the caller}
                max: {type: integer, minimum: 1, default: 1}
                wait_ms: {type: integer, minimum: 0, default: 20000}
                lease_ms: {type: integer, format: int64, minimum: 1, description: The policy's if absent}
      responses:
        "200":
          description: The jobs; none if the wait ran out
          headers:
            Tidewater-Waited: {description: The leases began at least so many milliseconds after the request was sent, schema: {type: integer, format: int64}}
            Tidewater-Partial: {description: "Some shard is out of reach, so another node may have jobs", schema: {type: boolean}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/LeasedJob"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/leases/end:
    post:
      operationId: endPoll
      summary: Have a poll that is open at this node reply now
      parameters:
        - {name: Tidewater-Poll, in: header, required: true, schema: {type: string}}
      responses:
        "200":
          description: Whether this node had such a poll
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [ended]
                properties:
                  ended: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/outcomes:
    post:
      operationId: report
      summary: Complete, fail, extend or release leased jobs
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [outcomes]
              properties:
                outcomes: {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/Outcome"}}
      responses:
        "200": {$ref: "#/components/responses/Reported"}
        "400": {$ref: "#/components/responses/Reported"}
        "503": {$ref: "#/components/responses/Reported"}
        "403": {$ref: "#/components/responses/Reported"}
        "507": {$ref: "#/components/responses/Reported"}
        default: {$ref: "#/components/responses/Error"}
  /v1/policies:
    get:
      operationId: listPolicies
      summary: Every policy that is set
      responses:
        "200":
          description: In order of name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [policies]
                properties:
                  policies: {type: array, items: {$ref: "#/components/schemas/PolicyInForce"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/policies/{queue}/{type}:
    parameters:
      - {name: queue, in: path, required: true, schema: {type: string}}
      - {name: type, in: path, required: true, description: "`*` is the default for each type of the queue", schema: {type: string}}
    get:
      operationId: getPolicy
      summary: The policy in force
      responses:
        "200": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: mergePolicy
      summary: Set the fields that are given, and clear those that are null
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Policy"}
      responses:
        "200": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deletePolicy
      summary: Clear every field
      responses:
        "200": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits:
    get:
      operationId: listLimits
      summary: Every shared limit
      responses:
        "200":
          description: In order of name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [limits]
                properties:
                  limits: {type: array, items: {$ref: "#/components/schemas/Limit"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: getLimit
      summary: One shared limit
      responses: &limit
        "200":
          description: The limit
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Limit"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putLimit
      summary: Define or replace it
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Limit"}
      responses: *limit
    delete:
      operationId: deleteLimit
      summary: Delete it, if it exists
      responses: &deleted
        "200":
          description: It is gone
          content:
            application/json:
              schema: {type: object, properties: {name: {type: string}, deleted: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants:
    get:
      operationId: topTenants
      summary: The tenants with most jobs waiting, largest first
      parameters:
        - {name: queue, in: query, schema: {type: string}}
        - {name: type, in: query, schema: {type: string}}
        - {name: by, in: query, schema: {type: string, enum: [waiting, failing], default: waiting}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
      responses: &tenants
        "200":
          description: The tenants
          content:
            application/json:
              schema: {type: object, required: [tenants], properties: {tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenant-limits:
    get:
      operationId: listTenantLimits
      summary: Every tenant that is paused or has a limit
      parameters:
        - {name: queue, in: query, schema: {type: string}}
      responses: *tenants
  /v1/tenants/{queue}/{tenant}:
    parameters:
      - {name: queue, in: path, required: true, schema: {type: string}}
      - {name: tenant, in: path, required: true, schema: {type: string}}
    get:
      operationId: getTenant
      summary: One tenant's pause and limits
      responses: &tenant
        "200":
          description: What is in force
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tenant"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putTenant
      summary: Change the fields that are given. Null clears one
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Tenant"}
      responses: *tenant
    delete:
      operationId: deleteTenant
      summary: Lift its pause and limits. Its jobs stay
      responses: *tenant
  /v1/schedules:
    get:
      operationId: listSchedules
      summary: Every schedule
      responses:
        "200":
          description: In order of name
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [schedules]
                properties:
                  schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: getSchedule
      summary: One schedule
      responses: &schedule
        "200":
          description: The schedule
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Schedule"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putSchedule
      summary: Define or replace it
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Schedule"}
      responses: *schedule
    delete:
      operationId: deleteSchedule
      summary: Delete it, if it exists
      responses: *deleted
  /v1/dead:
    get:
      operationId: listDead
      summary: A page of dead letters
      parameters:
        - &ofQueue {name: queue, in: query, schema: {type: string}}
        - &ofType {name: type, in: query, schema: {type: string}}
        - &ofTenant {name: tenant, in: query, schema: {type: string}}
        - &ofBatch {name: batch, in: query, description: Only the parts of the batch with this handle, schema: {type: string}}
        - &from {name: from_ms, in: query, schema: {type: integer, format: int64}}
        - &to {name: to_ms, in: query, schema: {type: integer, format: int64}}
        - {name: salvaged, in: query, description: Only those that a salvage has made, schema: {type: boolean}}
        - &pageSize {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - &pageCursor {name: cursor, in: query, schema: {type: string}}
      responses: &page
        "200":
          description: The last page has no cursor
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/StoredJob"}}
                  cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/waiting:
    get:
      operationId: listWaiting
      summary: A page of the jobs that wait to run, delayed ones included
      parameters: [*ofQueue, *ofType, *ofTenant, *ofBatch, *from, *to, *pageSize, *pageCursor, {name: failed, in: query, description: Only those that have failed and wait for another attempt, schema: {type: boolean}}]
      responses: *page
  /v1/workers:
    get:
      operationId: listWorkers
      summary: A page of the workers, and what each runs
      parameters:
        - {name: queue, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200":
          description: The last page has no cursor
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [workers, silent_nodes]
                properties:
                  workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
                  silent_nodes: {type: array, items: {type: integer}}
                  cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/dead/redrive:
    post:
      operationId: redrive
      summary: Run dead letters again; the count is `redriven`
      requestBody: {$ref: "#/components/requestBodies/Bulk"}
      responses: &bulk
        "200": {$ref: "#/components/responses/Bulk"}
        default: {$ref: "#/components/responses/Error"}
  /v1/dead/delete:
    post:
      operationId: deleteDead
      summary: Delete dead letters; the count is `deleted`
      parameters: &step
        - {name: Tidewater-Step, in: header, description: "A random name for the removal, its step and the try at that, separated by commas. The count then includes the step's earlier tries", schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/Bulk"}
      responses: *bulk
  /v1/purge:
    post:
      operationId: purge
      summary: Cancel unfinished jobs; the count is `purged`
      parameters: *step
      requestBody: {$ref: "#/components/requestBodies/Bulk"}
      responses: *bulk
  /v1/retry-now:
    post:
      operationId: retryNow
      summary: End the backoff of failed jobs; the count is `retried`
      requestBody: {$ref: "#/components/requestBodies/Bulk"}
      responses: *bulk
  /v1/backup:
    get:
      operationId: backUp
      summary: Stream a backup of the cluster. A reply that ends early is no backup
      responses:
        "200":
          description: The backup's file
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Error"}
  /v1/restore:
    post:
      operationId: restore
      summary: Load a backup of any size into an empty cluster, which is closed meanwhile. If it is cut short, send it again
      parameters:
        - {name: merge, in: query, description: Add its jobs to any cluster as salvaged dead letters instead, schema: {type: boolean, default: false}}
        - {name: dry_run, in: query, description: Check the whole backup and change nothing, schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: Every job of the backup is saved
          content:
            application/json:
              schema:
                type: object
                required: [restored]
                properties:
                  restored: {type: integer, format: int64, description: The backup's unfinished jobs and dead letters}
                  kept_settings: {type: array, items: {type: string}, description: The backup's settings that differ from the cluster's in a merge}
                  dry_run: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: abandonRestore
      summary: Give up an unfinished restore, and open the cluster with the jobs that it has
      responses:
        "200":
          description: The cluster is open
          content:
            application/json:
              schema:
                type: object
                required: [abandoned]
                properties:
                  abandoned: {type: boolean, description: False if it was open already}
        default: {$ref: "#/components/responses/Error"}
  /v1/stats:
    get:
      operationId: stats
      summary: The cluster's statistics
      parameters:
        - {name: types, in: query, description: Add each type's figures, schema: {type: boolean, default: false}}
        - {name: partial, in: query, description: Answer 200 even if a shard is missing from the sums, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The statistics
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Stats"}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: history
      summary: The last six hours of the queues, and of the types that were in trouble
      parameters:
        - {name: after_ms, in: query, description: Only what has been added or changed since this time, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The history of the queues on which the token has a right
          content:
            application/json:
              schema: {$ref: "#/components/schemas/History"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: health
      summary: Whether the process is alive
      security: []
      responses:
        "200": {$ref: "#/components/responses/Status"}
  /readyz:
    get:
      operationId: readiness
      summary: Whether this node has caught up and is serving
      security: []
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "503": {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics
      responses:
        "200":
          description: The Prometheus text format
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  requestBodies:
    Bulk:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            description: Give `queue`, `type`, both, `keys` or `batch` with or without `queue`, or `all`. Purge and delete do not take `type` alone, and need `keys`, `to_ms` or `dry_run`. Otherwise they get `bound_required`.
            properties:
              queue: {type: string}
              type: {type: string}
              tenant: {type: string, description: Only the jobs of this tenant}
              batch: {type: string, description: Only the parts of the batch with this handle}
              keys: {type: array, maxItems: 10000, items: {type: string}}
              all: {type: boolean}
              salvaged: {type: boolean, description: Only the dead letters that a salvage has made}
              from_ms: {type: integer, format: int64, description: "Inclusive; the time of death for dead letters, else of enqueue"}
              to_ms: {type: integer, format: int64, description: "Exclusive. A purge or deletion waits for one that is up to 10 s ahead, and refuses a later one"}
              dry_run: {type: boolean, description: Count and change nothing}
              rate_per_s: {type: number}
              run_ms: {type: integer, minimum: 1, description: "Reply after about this long, with a cursor if more is left"}
              cursor: {type: string}
  responses:
    Error:
      description: The request was refused or, with 503, its result is unknown. The code `not_in_force` says that a change is stored, but that some shard does not go by it yet
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties:
              error: {$ref: "#/components/schemas/Error"}
    Status:
      description: It is
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              status: {type: string, enum: [alive, ready]}
    Enqueued:
      description: A result for each job, in order. If none was saved there is also an error; a malformed request has only that.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              error: {$ref: "#/components/schemas/Error"}
              results:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [id, status]
                  properties:
                    id: {type: string, nullable: true}
                    status: {type: string, enum: [saved, duplicate, quota_exhausted, invalid, unknown]}
                    queue: {type: string, description: "The existing job's, for a duplicate"}
                    type: {type: string, description: "The existing job's, for a duplicate"}
                    batch: {type: string, description: "The handle of a job with parts. A duplicate has the existing job's, if that has parts"}
                    message: {type: string}
                    code: {type: string, description: "`forbidden` or `unauthenticated`, if the job is invalid only for this token"}
    Reported:
      description: A result for each outcome, in order. If none was decided there is also an error; a malformed request has only that.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              error: {$ref: "#/components/schemas/Error"}
              results:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [status]
                  properties:
                    status: {type: string, enum: [ok, stale, invalid, unknown, quota_exhausted]}
                    message: {type: string}
                    code: {type: string, description: "`forbidden` or `unauthenticated`, if follow-ups are invalid only for this token"}
                    enqueued: {type: array, items: {type: string}, description: "The follow-ups' IDs, if this completion or an earlier try of it made them"}
                    batches: {type: array, items: {type: string, nullable: true}, description: "Beside each of those, its handle. Only if any has parts"}
    StoredJob:
      description: The job
      content:
        application/json:
          schema: {$ref: "#/components/schemas/StoredJob"}
    Policy:
      description: The policy in force
      content:
        application/json:
          schema: {$ref: "#/components/schemas/PolicyInForce"}
    Bulk:
      description: How many jobs this request changed, or would change
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              redriven: {$ref: "#/components/schemas/Long"}
              deleted: {$ref: "#/components/schemas/Long"}
              purged: {$ref: "#/components/schemas/Long"}
              retried: {$ref: "#/components/schemas/Long"}
              skipped: {$ref: "#/components/schemas/Long"}
              dry_run: {type: boolean}
              unknown_queue: {type: boolean, description: "A purge or deletion found nothing, and the queue has never had a job or a policy"}
              cursor: {type: string, description: Send the same request with this to go on}
  schemas:
    Long: &long {type: integer, format: int64}
    Strings: {type: object, additionalProperties: {type: string}}
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
        to_ms: {type: integer, format: int64, description: "With `bound_required` or `bound_partial`: a `to_ms` that covers every job so far. Keep it through retries"}
        cursor: {type: string, description: "With `bound_partial`: start from it, which leaves out the shards that gave no answer"}
    NewJob:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        id: {type: string, description: 1 to 256 bytes; generated if absent}
        order_key: {type: string, description: "1 to 128 bytes. A queue's jobs with one key start in the order in which they were saved, one at a time. The key becomes part of the ID"}
        queue: {type: string, default: default}
        type: {type: string}
        payload: {type: string}
        payload_base64: {type: string, format: byte}
        tenant: {type: string, description: "1 to 128 bytes. Within a type, tenants with due jobs take turns"}
        priority: &priority {type: string, enum: [high, normal, low], default: normal}
        if_running: {type: string, enum: [run_again]}
        max_delay_ms: {type: integer, format: int64, description: With run_again. Edits put the job off no later than so long after the first that has not run}
        parts: {description: "Makes it the final job of a batch: a number from 1 to 10000000, or the string `open` to give the count later"}
        after: &after {type: string, enum: [completed, finished], description: "With parts. By default it dies unless all were completed. With finished it runs however they ended"}
        parts_timeout_ms: {type: integer, format: int64, description: With parts. It dies if it has awaited them so long. The default is seven days}
        batch: {type: string, description: "With part: the handle of the batch that it belongs to. It then takes no id or order_key"}
        part: {type: integer, minimum: 0}
        delay_ms: *long
        due_at_ms: *long
        expires_in_ms: *long
        headers: {$ref: "#/components/schemas/Strings"}
    LeasedJob:
      type: object
      additionalProperties: false
      required: [id, key, queue, type, attempt, lease, lease_ms]
      properties:
        id: {type: string}
        order_key: {type: string}
        sequence: {type: integer, format: int64, description: Rises with each job of an order key}
        key: {type: string}
        queue: {type: string}
        type: {type: string}
        payload: {type: string}
        payload_base64: {type: string, format: byte}
        headers: {$ref: "#/components/schemas/Strings"}
        enqueued_at_ms: *long
        due_at_ms: *long
        expires_in_ms: *long
        tenant: {type: string}
        priority: *priority
        batch: {type: string, description: For a part}
        part: {type: integer}
        own_batch: {type: string, description: "For a final job: its handle"}
        after: *after
        parts_timeout_ms: *long
        progress: {$ref: "#/components/schemas/Progress"}
        attempt: {type: integer, minimum: 1}
        lease: {type: string}
        lease_ms: *long
        max_run_ms: *long
        expires: {type: boolean, description: Extend the lease as the job starts so that it can no longer expire}
        start_within_ms: *long
        turn_ms: *long
        dispatcher: {type: integer, description: With turn_ms. Release a crash suspect that comes during the turn of one from another dispatcher}
    StoredJob:
      type: object
      additionalProperties: false
      required: [id, key, queue, type, state, attempts]
      properties:
        id: {type: string}
        order_key: {type: string}
        sequence: {type: integer, format: int64, description: Rises with each job of an order key}
        key: {type: string}
        queue: {type: string}
        type: {type: string}
        payload: {type: string}
        payload_base64: {type: string, format: byte}
        headers: {$ref: "#/components/schemas/Strings"}
        enqueued_at_ms: *long
        due_at_ms: *long
        expires_in_ms: *long
        tenant: {type: string}
        priority: *priority
        batch: {type: string, description: For a part}
        part: {type: integer}
        own_batch: {type: string, description: "For a final job: its handle"}
        after: *after
        parts_timeout_ms: *long
        progress: {$ref: "#/components/schemas/Progress"}
        state: {type: string, enum: [waiting, delayed, blocked, awaiting, dispatched, leased, dead, completed, cancelled]}
        behind: {type: string, description: In the look-up of a blocked job. The ID of the first job that holds its order key}
        attempts: {type: integer}
        error: {type: string, description: The last one}
        next_attempt_at_ms: *long
        lease_ends_at_ms: *long
        times_out_at_ms: *long
        died_at_ms: *long
        finished_at_ms: *long
        started_at_ms: {type: integer, format: int64, description: When the run that completed it began}
        worker: {type: string, description: Who completed it. This and started_at_ms are absent if the outcome did not pass the job's dispatcher}
        result: {type: string}
        result_base64: {type: string, format: byte}
        kept_until_ms: *long
    Progress:
      type: object
      additionalProperties: false
      required: [parts, completed, dead, cancelled]
      properties:
        parts: {type: integer, nullable: true, description: Null while the batch is open}
        completed: {type: integer}
        dead: {type: integer}
        cancelled: {type: integer}
    Outcome:
      type: object
      additionalProperties: false
      required: [lease, action]
      properties:
        lease: {type: string}
        action: {type: string, enum: [complete, fail, extend, release]}
        error: {type: string}
        retry_in_ms: *long
        permanent: {type: boolean}
        precedes_start: {type: boolean, description: Only with extend or release. The job has not started and can still expire}
        settle_if_refused: {type: boolean, description: "With enqueue. If there is no room for the follow-ups the job is snoozed for ten seconds, and if they are invalid its attempt fails"}
        enqueue: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/NewJob"}, description: "Only with complete. Jobs that are saved in the same step, with no id, order_key or batch, and up to 1 MiB in all"}
        result: {type: string, description: "Only with complete. Up to 64 KiB, which is kept under keep_finished_ms"}
        result_base64: {type: string, format: byte}
        lease_ms: *long
    Policy:
      type: object
      additionalProperties: false
      properties:
        retry_ms: {type: array, nullable: true, maxItems: 1000, items: *long}
        lease_ms: &optionalLong {type: integer, format: int64, nullable: true}
        max_run_ms: *optionalLong
        remember_ms: *optionalLong
        rate_per_s: {type: number, nullable: true}
        concurrency: {type: integer, nullable: true}
        limit: {type: string, nullable: true}
        expires_in_ms: *optionalLong
        keep_dead_ms: *optionalLong
        keep_finished_ms: *optionalLong
        weight: {type: number, nullable: true}
        paused: {type: boolean, nullable: true}
        queue_quota_bytes: *optionalLong
        key_concurrency: {type: integer, nullable: true, minimum: 1, maximum: 1000, description: Only for the type *}
        labels: {type: object, nullable: true, additionalProperties: {type: string}}
        queue: &sentBack {type: string, description: Only in a PolicyInForce that is sent back}
        type: *sentBack
        as_read: *sentBack
        own: {type: object, additionalProperties: true, description: Only in a PolicyInForce that is sent back}
    PolicyInForce:
      type: object
      additionalProperties: false
      required: [queue, type, retry_ms, lease_ms, rate_per_s, concurrency, weight, paused, own]
      properties:
        unknown_queue: {type: boolean, readOnly: true, description: "It was paused, but had never had a job or a policy"}
        queue: {type: string}
        type: {type: string}
        retry_ms: {type: array, items: *long}
        lease_ms: *long
        max_run_ms: *long
        remember_ms: *long
        rate_per_s: {type: number, nullable: true}
        concurrency: {type: integer, nullable: true}
        limit: {type: string, nullable: true}
        expires_in_ms: *optionalLong
        keep_dead_ms: *optionalLong
        keep_finished_ms: *optionalLong
        weight: {type: number}
        paused: {type: boolean}
        queue_quota_bytes: *optionalLong
        key_concurrency: {type: integer}
        own: {$ref: "#/components/schemas/Policy"}
        as_read: {type: string, description: "Opaque. If this reply is sent back, it shows what was edited"}
    Worker:
      type: object
      additionalProperties: false
      required: [name, address, queue, polls, slots, running, jobs]
      properties:
        name: {type: string}
        address: {type: string}
        queue: {type: string}
        polls: {type: boolean}
        faulty: {type: boolean, description: It fails or stalls on jobs that others complete}
        slots: {type: integer}
        running: {type: integer}
        jobs:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              type: {type: string}
              running: {type: integer}
              longest_ms: *long
    Limit:
      type: object
      additionalProperties: false
      properties:
        name: {type: string, readOnly: true}
        rate_per_s: {type: number, nullable: true}
        concurrency: {type: integer, nullable: true}
    Tenant:
      type: object
      additionalProperties: false
      properties:
        queue: {type: string, readOnly: true}
        tenant: {type: string, readOnly: true}
        paused: {type: boolean, nullable: true}
        rate_per_s: {type: number, nullable: true}
        concurrency: {type: integer, nullable: true}
        waiting: {type: integer, format: int64, readOnly: true, description: Its jobs that are due. Only among the largest tenants}
        failing: {type: integer, format: int64, readOnly: true, description: Its jobs that have failed and wait for another attempt}
        estimated: {type: boolean, readOnly: true, description: Whether those two are estimates}
        unknown_queue: {type: boolean, readOnly: true, description: "It was paused, but had never had a job or a policy"}
    Schedule:
      type: object
      additionalProperties: false
      required: [job]
      properties:
        name: {type: string, readOnly: true}
        cron: {type: string}
        zone: {type: string, default: UTC}
        every_ms: *long
        job: {$ref: "#/components/schemas/NewJob"}
        next_at_ms: {type: integer, format: int64, readOnly: true}
    Stats:
      type: object
      additionalProperties: false
      required: [unfinished, dead, salvaged, refusing, time_ms, copies, missing_shards, nodes, silent_nodes]
      properties:
        unfinished: *long
        dead: *long
        salvaged: {type: integer, format: int64, description: Those of the dead letters that a salvage has made}
        copies_owed: {type: integer, format: int64, description: Jobs whose payload some live replica has put off writing}
        copies_owed_age_ms: {type: integer, format: int64, description: The longest that a replica has owed payloads without a break}
        finished_kept: {type: integer, format: int64, description: "Records of finished jobs, some of which may have expired"}
        finished_bytes: *long
        finished_dropped: {type: integer, format: int64, description: "Those that went before their time for want of room, since the nodes started"}
        refusing: {type: boolean, description: Enqueues are being refused for the disk quota or a queue's}
        refusal: {type: string, description: "While they are, why, and what holds the disk"}
        queue_quotas_only: {type: boolean, description: Only queues that are at their own quota are refused}
        time_ms: *long
        copies: {type: integer}
        format_version: {type: integer, description: The cluster's format}
        format_wait: {type: string, description: "While that is not the newest, why not"}
        format_held: {type: boolean, description: "With `format_wait`: an operator holds the format"}
        awaited_nodes: {type: array, items: {type: integer}, description: "With `format_wait`: up to eight nodes that are not known to run this release"}
        restoring: {type: boolean, description: "Present while the cluster is closed for a restore"}
        replaced: {type: boolean, description: "Present once a standby has taken this cluster's place"}
        mirror:
          type: object
          description: Present if the cluster is a standby, or was one
          required: [state, primary, troubles]
          properties:
            state: {type: string, enum: [starting, copying, following, promoting, promoted]}
            primary: {type: string, description: "Some of its nodes, separated by commas"}
            lag_ms: {type: integer, format: int64, description: "It has all that was confirmed up to so long ago, or before its promotion. Absent until it has a whole copy"}
            as_of_ms: {type: integer, format: int64, description: That moment}
            troubles: {type: array, items: {type: string}}
        counts_lag: {type: boolean, description: "Present if the counts, the totals too, may be over a second old"}
        missing_shards: {type: array, items: {type: integer}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        silent_nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        types: {type: array, items: {$ref: "#/components/schemas/Type"}}
    Node:
      type: object
      additionalProperties: false
      required: [id]
      properties:
        id: {type: integer}
        address: {type: string}
        zone: {type: string}
        ready: {type: boolean}
        dispatch_bytes: *long
        dispatch_limit_bytes: *long
        disk_bytes: *long
        disk_quota_bytes: *long
        disk_room_bytes: *long
        finished_kept: *long
        finished_bytes: *long
        finished_dropped: *long
        clock_error_ms: *long
        clock_gap_ms: *long
        replicas:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              shard: {type: integer, description: 0 is the control group}
              leading: {type: boolean}
              term: *long
              unfinished: *long
              dead: *long
              copies_owed: *long
              copies_owed_age_ms: *long
              trouble: {type: string}
    Type:
      type: object
      additionalProperties: false
      properties:
        queue: {type: string}
        type: {type: string}
        unfinished: *long
        waiting: *long
        blocked: {type: integer, format: int64, description: Those of the waiting that are behind others of their order key}
        delayed: *long
        running: *long
        dead: *long
        bytes: *long
        oldest_age_ms: *long
        age_unknown: {type: boolean, description: Present if blocked jobs may be older than oldest_age_ms}
        mean_run_us: *long
        cause: &cause {type: string, enum: [none, slow_handlers, workers_busy, no_workers, rate_limit, concurrency_limit, paused, failing, hung, on_trial, backed_off, slots_hung, order_keys, workers_silent, unknown, tenant_limit]}
        enqueued: *long
        completed: *long
        failed: *long
        removed: *long
        aged_out: {type: integer, format: int64, description: Those of the removed that were dead letters past keep_dead_ms}
    History:
      type: object
      additionalProperties: false
      required: [samples, episodes]
      properties:
        samples: {type: array, description: In order of time, items: {$ref: "#/components/schemas/Sample"}}
        episodes: {type: array, description: In order of their beginnings, items: {$ref: "#/components/schemas/Episode"}}
        partial: {type: boolean, description: "A node that keeps a copy did not answer, so samples may be missing"}
    Sample:
      type: object
      additionalProperties: false
      required: [time_ms, span_ms, partial, refusing, silent_nodes, queues]
      properties:
        time_ms: *long
        span_ms: {type: integer, format: int64, description: "The time that it stands for. A long span has the means, and the greatest age"}
        partial: {type: boolean, description: "It may lack jobs, as when a shard had no leader"}
        refusing: {type: boolean, description: Enqueues were being refused for the disk quota or a queue's}
        queue_quotas_only: {type: boolean, description: Only queues that were at their own quota were refused}
        silent_nodes: {type: array, items: {type: integer}, description: Up to eight nodes that did not answer}
        queues: {type: array, items: {$ref: "#/components/schemas/QueueSample"}}
    QueueSample:
      type: object
      additionalProperties: false
      properties:
        queue: {type: string, description: "`*` is the sum of those that are not listed"}
        waiting: *long
        delayed: *long
        running: *long
        oldest_age_ms: *long
        enqueued_per_s: {type: number, format: double}
        completed_per_s: {type: number, format: double}
        failed_per_s: {type: number, format: double}
    Episode:
      type: object
      description: A time in which a type was behind, failing or hung
      additionalProperties: false
      properties:
        queue: {type: string}
        type: {type: string}
        began_at_ms: *long
        last_seen_at_ms: {type: integer, format: int64, description: The time of the last sample that found it so}
        max_waiting: *long
        max_age_ms: *long
        max_mean_run_us: *long
        causes:
          type: array
          description: Each once, in the order in which they appeared
          items:
            type: object
            additionalProperties: false
            properties:
              cause: *cause
              first_seen_at_ms: *long
              last_seen_at_ms: *long
