// Reads encoded Changes where they lie, as copying them would cost a gateway as much as using them.
#pragma once

#include "prices/protocol.h"

namespace headroom::prices {

class ChangesView {
public:
    // Empty unless `bytes` are exactly one Changes.
    static std::optional<ChangesView> of(Bytes bytes) {
        ChangesView view;
        view.bytes_ = bytes;
        const bool is_whole = take_list(bytes, sizeof(CentTick), view.cent_ticks_) &&
                              take_list(bytes, sizeof(ShortTick), view.short_ticks_) &&
                              take_list(bytes, sizeof(Tick), view.other_ticks_) &&
                              take_list(bytes, sizeof(Guess), view.guesses_) &&
                              take_list(bytes, sizeof(Digest), view.digest_) && bytes.empty();
        return is_whole ? std::optional(view) : std::nullopt;
    }

    [[nodiscard]] Bytes bytes() const { return bytes_; }
    void for_each(auto&& visit) const {
        for_each_short([&](ShortTick tick) { visit(tick.whole()); });
        for_each_other(visit);
    }
    // The same in two parts.
    void for_each_short(auto&& visit) const {
        std::uint32_t page = 0;
        const auto widen = [&](CentTick tick) {
            if (tick.turns_page()) {
                page = tick.bits;
            } else {
                visit(tick.on(page));
            }
        };
        visit_all<CentTick>(cent_ticks_, widen);
        visit_all<ShortTick>(short_ticks_, visit);
    }
    void for_each_other(auto&& visit) const { visit_all<Tick>(other_ticks_, visit); }
    void for_each_guess(auto&& visit) const { visit_all<Guess>(guesses_, visit); }
    // It stays as it is if they have none.
    void read(Digest& digest) const {
        Bytes rest = digest_;
        static_cast<void>(wire::take(rest, digest));
    }

private:
    template <class Item>
    static void visit_all(Bytes list, auto& visit) {
        for (std::size_t at = 0; at < list.size(); at += sizeof(Item)) {
            Item item;
            std::memcpy(&item, &list[at], sizeof item);
            visit(item);
        }
    }
    static bool take_list(Bytes& in, std::size_t element_bytes, Bytes& list) {
        std::uint32_t count = 0;
        if (!wire::take(in, count) || count > in.size() / element_bytes) return false;
        list = in.first(count * element_bytes);
        in = in.subspan(list.size());
        return true;
    }

    Bytes bytes_;
    Bytes cent_ticks_;
    Bytes short_ticks_;
    Bytes other_ticks_;
    Bytes guesses_;
    Bytes digest_;
};

}  // namespace headroom::prices
