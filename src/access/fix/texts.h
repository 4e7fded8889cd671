// Memory for texts that are let go in about the order of their coming.
#pragma once

#include <boost/smart_ptr/make_local_shared.hpp>
#include <string>

namespace headroom::fix {

struct Text {
    std::string_view view;
    boost::local_shared_ptr<std::string> block;
};

class Texts {
public:
    Text add(std::string_view text) {
        if (!block_ || block_->capacity() - block_->size() < text.size()) {
            block_ = boost::make_local_shared<std::string>();
            block_->reserve(std::max(block_bytes, text.size()));
        }
        const std::size_t start = block_->size();
        return {std::string_view(block_->append(text)).substr(start), block_};
    }

private:
    static constexpr std::size_t block_bytes = 16 << 10;

    boost::local_shared_ptr<std::string> block_;
};

}  // namespace headroom::fix
