//! Reading a QR code, which few browsers do by themselves.

use rqrr::PreparedImage;

/// The text of the first readable code in a picture of RGBA pixels.
pub fn read(width: usize, pixels: &[u8]) -> Option<String> {
    let (pixels, _) = pixels.as_chunks::<4>();
    let height = pixels.len().checked_div(width).filter(|height| *height > 0)?;
    // Green is most of a pixel's brightness.
    let green = |x: usize, y: usize| pixels[y * width + x][1];
    let mut picture = PreparedImage::prepare_from_greyscale(width, height, green);
    picture.detect_grids().iter().find_map(|grid| Some(grid.decode().ok()?.1))
}
