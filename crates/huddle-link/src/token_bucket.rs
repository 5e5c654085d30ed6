//! A rate limiter.

use huddle_types::Instant;

/// The parameters of a [`TokenBucket`].
#[derive(Debug, Clone, Copy)]
pub struct RateLimit {
    /// The sustained rate.
    pub tokens_per_s: f64,
    /// The capacity.
    pub burst_tokens: f64,
}

/// Starts full. Any cost is admitted while tokens remain, and may leave the bucket in debt.
#[derive(Debug, Default)]
pub struct TokenBucket {
    used_tokens: f64,
    update_time: Instant,
}

impl TokenBucket {
    /// Takes `cost` tokens and returns true, unless the bucket is empty.
    pub fn try_consume(&mut self, now: Instant, limit: RateLimit, cost: f64) -> bool {
        self.used_tokens = (self.used_tokens - (now - self.update_time).as_secs_f64() * limit.tokens_per_s).max(0.0);
        self.update_time = self.update_time.max(now);
        let is_admitted = self.used_tokens < limit.burst_tokens;
        if is_admitted {
            self.used_tokens += cost;
        }
        is_admitted
    }

    /// Like [`Self::try_consume`], but a refused attempt costs too, up to a debt of one more burst.
    pub fn charge_attempt(&mut self, now: Instant, limit: RateLimit, cost: f64) -> bool {
        let is_admitted = self.try_consume(now, limit, cost);
        if !is_admitted {
            self.used_tokens = (self.used_tokens + cost).min(2.0 * limit.burst_tokens);
        }
        is_admitted
    }
}
