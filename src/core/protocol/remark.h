// What a venue adds to a fill or a rejection. A Report has no room for it, and must not grow. So it
// goes ahead of that report, in pieces that look like reports. No client sees those.
#pragma once

#include <cstring>
#include <utility>

#include "base/units.h"

namespace headroom {

class Remark {
public:
    static constexpr ReportKind kind{UINT8_MAX - 1};
    static constexpr std::size_t piece_bytes = 20;
    static constexpr std::size_t bytes_max = 8 * piece_bytes;

    // `text` is as text_of() gives fields.
    static void split(const Token& token, ReportKind about, std::string_view text, auto&& take) {
        text = text.substr(0, bytes_max);
        for (std::size_t at = 0; at < text.size(); at += piece_bytes) {
            std::array<char, piece_bytes> bytes{};
            text.copy(bytes.data(), piece_bytes, at);
            Report piece{.token = token, .kind = kind, .continues = raw(about)};
            piece.cause_number = at / piece_bytes;
            std::memcpy(&piece.token.unit_charge.micros, bytes.data(), 8);
            std::memcpy(&piece.price.micros, &bytes[8], 8);
            std::memcpy(&piece.quantity, &bytes[16], 4);
            take(piece);
        }
    }
    static bool is_first(const Report& piece) { return piece.cause_number == 0; }
    static bool is_about(const Report& piece, const Report& report) {
        return piece.continues == raw(report.kind);
    }

    void add(const Report& piece) {
        if (size_ == bytes_max) return;
        std::memcpy(&text_[size_], &piece.token.unit_charge.micros, 8);
        std::memcpy(&text_[size_ + 8], &piece.price.micros, 8);
        std::memcpy(&text_[size_ + 16], &piece.quantity, 4);
        size_ += piece_bytes;
    }
    [[nodiscard]] bool empty() const { return size_ == 0; }
    // It is good until the next add().
    std::string_view take() {
        const std::string_view padded(text_.data(), std::exchange(size_, 0));
        return padded.substr(0, padded.find('\0'));
    }

private:
    std::size_t size_ = 0;
    std::array<char, bytes_max> text_{};
};

}  // namespace headroom
