// Reads encoded Changes where they lie, as copying them would cost a gateway as much as using them.
#pragma once

#include "prices/protocol.h"

namespace headroom::prices {

class ChangesView {
public:
    // Empty unless `bytes` are exactly one Changes.
    static std::optional<ChangesView> of(Bytes bytes) {
        ChangesView view;
        const bool is_whole = take_list(bytes, sizeof(ShortTick), view.short_ticks_) &&
                              take_list(bytes, sizeof(Tick), view.other_ticks_) &&
                              take_list(bytes, sizeof(Guess), view.guesses_) &&
                              take_list(bytes, sizeof(Digest), view.digest_) && bytes.empty();
        return is_whole ? std::optional(view) : std::nullopt;
    }

    template <class Visitor>
    void for_each(Visitor&& visit) const {
        Bytes rest = short_ticks_;
        for (ShortTick tick; wire::take(rest, tick);) visit(tick.whole());
        rest = other_ticks_;
        for (Tick tick; wire::take(rest, tick);) visit(tick);
    }
    template <class Visitor>
    void for_each_guess(Visitor&& visit) const {
        Bytes rest = guesses_;
        for (Guess guess; wire::take(rest, guess);) visit(guess);
    }
    // It stays as it is if they have none.
    void read(Digest& digest) const {
        Bytes rest = digest_;
        static_cast<void>(wire::take(rest, digest));
    }

private:
    static bool take_list(Bytes& in, std::size_t element_bytes, Bytes& list) {
        std::uint32_t count = 0;
        if (!wire::take(in, count) || count > in.size() / element_bytes) return false;
        list = in.first(count * element_bytes);
        in = in.subspan(list.size());
        return true;
    }

    Bytes short_ticks_;
    Bytes other_ticks_;
    Bytes guesses_;
    Bytes digest_;
};

}  // namespace headroom::prices
