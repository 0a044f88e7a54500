# frozen_string_literal: true

module Tidewater
  # How lately a leased job is known to have been unfinished. No job may start over a second after its completion
  # or cancel was confirmed, so one that is not fresh is checked with the cluster first.
  class Freshness
    # The rest of the second is for getting the handler going.
    FRESH = 0.75
    JITTER = 0.1

    def initialize(leased_at, start_within)
      @until = leased_at + FRESH
      @may_expire_at = leased_at + start_within
      @expired_at = Clock.now + start_within
      @checks = [0, 0]
    end

    def holds? = Clock.now <= [@until, @may_expire_at].min

    # Whether its time to start is surely over, however quick its delivery was.
    def expired? = Clock.now > @expired_at

    # Three slow checks running show a link that allows no quicker, and jobs must still start.
    def checked(asked_at)
      @checks = [Clock.now - asked_at, *@checks.first(2)]
      @until = asked_at + [FRESH, @checks.min + JITTER].max
      # A check that passed after that time shows that the lease began later than was feared.
      @may_expire_at = @expired_at if asked_at >= @may_expire_at
    end
  end
end
